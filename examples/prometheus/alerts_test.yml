# promtool test rules examples/prometheus/alerts_test.yml
rule_files:
  - alerts.yml

tests:
  - name: one station that is cut off does not page, and a run that has stopped does
    interval: 1m
    input_series:
      - series: relaywood_round_duration_seconds{instance="a"}
        values: 1x20
      - series: relaywood_seal_age_seconds{instance="a"}
        values: 0+60x20
      - series: relaywood_seal_age_seconds{instance="b"}
        values: 0x9 0+60x10
    promql_expr_test:
      - expr: ALERTS
        eval_time: 9m
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="RelaywoodSealingStopped"}', value: 1 }

  - name: each of the other alerts is quiet while all is well, and fires once when it is not
    interval: 1m
    input_series:
      - series: relaywood_run_stations{instance="a",condition="well"}
        values: 95x120 60x60
      - series: relaywood_run_stations{instance="a",condition="silent"}
        values: 5x120 39x60
      - series: relaywood_run_stations{instance="a",condition="quarantined"}
        values: 0x120 1x60
      - series: relaywood_run_loss{instance="a"}
        values: 1x120 2x60
      - series: relaywood_run_update_age_sweeps{instance="a",over="median"}
        values: 4x120 200x60
      - series: relaywood_run_staleness_bound_sweeps{instance="a"}
        values: 128x180
      - series: relaywood_healthy{instance="a"}
        values: 1x120 0x60
      - series: relaywood_halted{instance="a"}
        values: 0x120 1x60
      - series: relaywood_corruptions_total{instance="a"}
        values: 0x120 1x60
      - series: relaywood_run_diverging{instance="a"}
        values: 0x120 1x60
      - series: relaywood_disk_failing{instance="a"}
        values: 0x120 1x60
      - series: relaywood_updates_settled_total{instance="a",verdict="refused"}
        values: 0x120 0+1x60
      - series: relaywood_messages_rejected_total{instance="a"}
        values: 0x120 0+1x60
    promql_expr_test:
      - expr: ALERTS
        eval_time: 2h
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 170m
        exp_samples:
          - { labels: "{}", value: 11 }
