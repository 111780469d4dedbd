# An origin, a standby, an edge and monitoring on one Linux machine, for a rehearsal:
#   HOST=192.0.2.7 STREAM_KEY=$(openssl rand -hex 16) docker compose -f deploy/compose.yaml up
# On that machine or through `ssh -L`, publish to rtmp://127.0.0.1:1935/live/STREAM_KEY and to port 1936 as well.
# Watch at http://HOST:7350/.
# Grafana is at http://127.0.0.1:3000/. For separate machines and HTTPS, see docs/broadcaster/guide.md.

# The swarm must see viewers' own addresses, which a published port would hide.
x-service: &service
  network_mode: host
  restart: on-failure

services:
  origin:
    <<: *service
    image: swarmcast
    build: { context: .., dockerfile: deploy/Dockerfile }
    command: >
      origin --config /etc/swarmcast/swarmcast.toml --data /data
      --advertise ${HOST:?set HOST to the name or address of this machine} --edge http://${HOST}:8080
      --listen 0.0.0.0:7350 --input rtmp://127.0.0.1:1935 --dashboard 127.0.0.1:7390
      --standby ${HOST}:7351
    environment: &key
      SWARMCAST_INPUT_KEY: ${STREAM_KEY:?set STREAM_KEY to a secret of 10 to 64 characters}
    volumes: ["origin:/data", "./compose:/etc/swarmcast:ro"]
    # The others need its key and this file, which it writes last.
    healthcheck: { test: [CMD, test, -s, /data/edge-nginx.conf], interval: 2s, retries: 30 }

  standby:
    <<: *service
    image: swarmcast
    command: >
      origin --config /etc/swarmcast/swarmcast.toml --data /data
      --advertise ${HOST} --edge http://${HOST}:8080
      --listen 0.0.0.0:7351 --input rtmp://127.0.0.1:1936 --dashboard 127.0.0.1:7391
      --standby-for ${HOST}:7350 --key /origin/key
    environment: *key
    volumes: ["standby:/data", "origin:/origin:ro", "./compose:/etc/swarmcast:ro"]
    depends_on: { origin: { condition: service_healthy } }

  edge:
    <<: *service
    image: nginx:stable
    command: [sh, -c, "cp /data/edge-nginx.conf /etc/nginx/conf.d/default.conf && exec nginx -g 'daemon off;'"]
    volumes: ["origin:/data:ro"]
    tmpfs: ["/var/lib/nginx:mode=755"]
    depends_on: { origin: { condition: service_healthy } }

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

volumes: { origin: {}, standby: {}, prometheus: {} }
