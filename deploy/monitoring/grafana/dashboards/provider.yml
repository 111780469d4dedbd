apiVersion: 1
providers:
  - { name: swarmcast, type: file, options: { path: /etc/grafana/provisioning/dashboards } }
