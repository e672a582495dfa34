# Scrape every station. Each needs `monitor = "0.0.0.0:7480"` in its station.toml, or a tunnel.
# Name it as the roster does, or by its IP address, or add the name to its `monitor_hosts`.
global:
  scrape_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: relaywood
    static_configs:
      - targets: ["127.0.0.1:7480"]
