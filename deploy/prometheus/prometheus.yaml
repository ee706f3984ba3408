# The alert rules and the dashboard expect the job name `anabranch` and a `site` label.
global:
  scrape_interval: 15s
rule_files:
  - alerts.yaml
scrape_configs:
  - job_name: anabranch
    scheme: https
    tls_config:
      ca_file: ca.pem
    authorization:
      # An API key with the permission *:reader.
      credentials_file: anabranch-api-key
    static_configs:
      - labels: {site: east}
        targets: [east-1.example.com:7235, east-2.example.com:7235, east-3.example.com:7235]
      - labels: {site: central}
        targets: [central-1.example.com:7235, central-2.example.com:7235, central-3.example.com:7235]
      - labels: {site: west}
        targets: [west-1.example.com:7235, west-2.example.com:7235, west-3.example.com:7235]
