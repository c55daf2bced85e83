global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yml]
alerting:
  alertmanagers:
    - static_configs: [{targets: ["alertmanager.example:9093"]}]
scrape_configs:
  - job_name: zephra
    scheme: https
    tls_config: {ca_file: zephra-ca.pem}
    # The file holds the `token` value of a read-only profile.
    authorization: {credentials_file: zephra-token}
    static_configs:
      - targets: ["a.example:7410", "b.example:7410", "c.example:7410", "d.example:7410", "e.example:7410"]
