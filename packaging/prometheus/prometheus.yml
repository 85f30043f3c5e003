# An example configuration. List the status_address of every server under `targets`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: picket
    static_configs:
      - targets: ["monitor-0.example:7500", "node-0.example:7501"]
