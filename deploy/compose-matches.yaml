# A server of many matches, its standby, an edge and monitoring on one Linux machine, for a rehearsal:
#   export HOST=192.0.2.7 API_TOKEN=$(openssl rand -hex 16) COMPOSE_FILE=deploy/compose-matches.yaml
#   docker compose up --detach
#   docker compose exec server swarmcast stream add derby --data /data
# On that machine or through `ssh -L`, publish to both of the addresses that this prints.
# Watch at http://HOST:7350/.
# Grafana is at http://127.0.0.1:3000/. For separate machines and HTTPS, see docs/broadcaster/matches.md.
name: swarmcast-matches

# The swarm must see viewers' own addresses, which a published port would hide.
x-service: &service
  network_mode: host
  restart: on-failure

services:
  server:
    <<: *service
    image: swarmcast
    build: { context: .., dockerfile: deploy/Dockerfile }
    command: >
      serve --config /etc/swarmcast/swarmcast.toml --data /data
      --advertise ${HOST} --edge http://${HOST}:8080
      --listen 0.0.0.0:7350 --input rtmp://127.0.0.1:1935 --dashboard 127.0.0.1:7390
      --standby ${HOST:?set HOST to the name or address of this machine}:7351
    environment: &token
      SWARMCAST_API_TOKEN: ${API_TOKEN:?set API_TOKEN to a secret of 32 characters or more}
    volumes: ["server:/data", "./compose:/etc/swarmcast:ro"]
    # The edge needs this file, which it writes once it has heard from the standby.
    healthcheck: { test: [CMD, test, -s, /data/edge-nginx.conf], interval: 2s, retries: 30 }

  standby:
    <<: *service
    image: swarmcast
    command: >
      serve --config /etc/swarmcast/swarmcast.toml --data /data
      --advertise ${HOST} --edge http://${HOST}:8080
      --listen 0.0.0.0:7351 --input rtmp://127.0.0.1:1936 --dashboard 127.0.0.1:7391
      --standby-for ${HOST}:7350
    environment: *token
    volumes: ["standby:/data", "./compose:/etc/swarmcast:ro"]
    depends_on: [server]

  edge:
    <<: *service
    image: nginx:stable
    command: [sh, -c, "cp /data/edge-nginx.conf /etc/nginx/conf.d/default.conf && exec nginx -g 'daemon off;'"]
    volumes: ["server:/data:ro"]
    tmpfs: ["/var/lib/nginx:mode=755"]
    depends_on: { server: { condition: service_healthy } }

  prometheus:
    <<: *service
    image: prom/prometheus
    command: --config.file=/etc/prometheus/prometheus.yml --storage.tsdb.path=/prometheus --web.listen-address=127.0.0.1:9090
    volumes: ["./monitoring:/etc/prometheus:ro", "prometheus:/prometheus"]

  grafana:
    <<: *service
    image: grafana/grafana
    environment: { GF_SERVER_HTTP_ADDR: 127.0.0.1, GF_AUTH_ANONYMOUS_ENABLED: "true" }
    volumes: ["./monitoring/grafana:/etc/grafana/provisioning:ro"]

volumes: { server: {}, standby: {}, prometheus: {} }
