# Scrapes an origin and a standby on this machine. For others, see docs/broadcaster/dashboard.md.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: swarmcast
    # A dashboard on any address but loopback needs its token:
    #authorization: { credentials_file: dashboard-token }
    static_configs:
      - targets: ["127.0.0.1:7390", "127.0.0.1:7391"]
