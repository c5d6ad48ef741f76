# For a cluster made by `harbor init`. One job for each cluster: the alerts group by job.
rule_files: [alerts.yml]

scrape_configs:
  - job_name: harbor
    scrape_interval: 15s
    scheme: https
    tls_config: { ca_file: /etc/prometheus/harbor-ca.pem }
    basic_auth: { username: viewer, password_file: /etc/prometheus/harbor-password }
    static_configs:
      - targets: [quay-a.example:9379, quay-b.example:9379, quay-c.example:9379]
