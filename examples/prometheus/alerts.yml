# Alerts for one run, scraped as the job `relaywood`. Every station reports the run's own figures, so
# those are merged, and fire once.
groups:
  - name: relaywood-run
    rules:
      - alert: RelaywoodSealingStopped
        expr: min(relaywood_seal_age_seconds) > 60 + 5 * max(relaywood_round_duration_seconds)
        for: 1m
        labels:
          severity: page
        annotations:
          summary: No station has heard a seal for {{ $value | humanizeDuration }}.
          description: The council has no majority, or reaches under a third of the roster. See docs/operating.md.

      - alert: RelaywoodManyStationsSilent
        expr: max(relaywood_run_stations{condition="silent"} / ignoring (condition) sum without (condition) (relaywood_run_stations)) > 0.2
        for: 10m
        labels:
          severity: page
        annotations:
          summary: "{{ $value | humanizePercentage }} of the stations are silent."
          description: The model is training without their data. `relaywood status` names them.

      - alert: RelaywoodLossRising
        expr: avg(avg_over_time(relaywood_run_loss[10m])) > 1.25 * avg(avg_over_time(relaywood_run_loss[1h] offset 1h))
        for: 15m
        labels:
          severity: page
        annotations:
          summary: The training loss is a quarter higher than it was an hour ago.
          description: Look for stations whose loss is unlike the others', and for quarantines.

      - alert: RelaywoodStationQuarantined
        expr: max(relaywood_run_stations{condition="quarantined"}) > 0
        labels:
          severity: ticket
        annotations:
          summary: "Stations in quarantine: {{ $value }}."
          description: "`relaywood status` names them. Their parents' logs say what was rejected."

      - alert: RelaywoodUpdatesStale
        expr: max(relaywood_run_update_age_sweeps{over="median"} > ignoring (over) relaywood_run_staleness_bound_sweeps)
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: Most stations' updates are being down-weighted.
          description: The links or the disks are slower than the staleness bound allows for.

  - name: relaywood-station
    rules:
      # Churn is normal, so one station is worth a ticket only when it stays away.
      - alert: RelaywoodStationDown
        expr: up{job="relaywood"} == 0 or relaywood_healthy == 0
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} has not taken part for half an hour."
          description: If it answers at all, its /health says why.

      - alert: RelaywoodStationHalted
        expr: relaywood_halted{cause!="corrupt"} == 1
        labels:
          severity: page
        annotations:
          summary: "{{ $labels.instance }} has halted on bad state: {{ $labels.cause }}."
          description: It will not recover by itself. Its /health names the remedy.

      - alert: RelaywoodDiverging
        expr: max(relaywood_run_diverging) == 1
        for: 5m
        labels:
          severity: page
        annotations:
          summary: The run's loss has exploded, or is well above its start.
          description: The run has lowered its learning rate. `relaywood status` gives the figures.

      - alert: RelaywoodBitFlipped
        expr: increase(relaywood_corruptions_total[1h]) > 0
        labels:
          severity: ticket
        annotations:
          summary: "A bit has flipped in the memory or the arithmetic of {{ $labels.instance }}."
          description: The station has repaired itself. Test that machine's memory. Its log says where the bit was.

      - alert: RelaywoodDiskFailing
        expr: relaywood_disk_failing == 1
        for: 2m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
          description: It accepts no updates until it can. Its /health names the file.

      - alert: RelaywoodUpdatesRefused
        expr: rate(relaywood_updates_settled_total{verdict="refused"}[10m]) > 0
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} keeps having updates refused."
          description: Its trainer or its link is too slow for the run. See `relaywood ledger DIR --verdict refused`.

      - alert: RelaywoodMessagesRejected
        expr: rate(relaywood_messages_rejected_total[10m]) > 0
        for: 15m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} keeps rejecting messages."
          description: A neighbour is faulty or hostile. The station's log names it.
