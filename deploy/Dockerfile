# From the repository's root:
#   docker build -f deploy/Dockerfile -t swarmcast .                       with ffmpeg, for an origin
#   docker build -f deploy/Dockerfile -t swarmcast:slim --target slim .    for trackers and relays
# Run it with --network host: the swarm must see viewers' own addresses.

FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN make web
RUN SWARMCAST_PAGE=/src/web/dist cargo build --release --locked --package swarmcast \
    && strip target/release/swarmcast

FROM debian:bookworm-slim AS slim
COPY --from=build /src/target/release/swarmcast /usr/local/bin/
RUN install -d -o 65532 -g 65532 /data
WORKDIR /data
USER 65532:65532
ENTRYPOINT ["swarmcast"]

FROM slim
USER root
RUN apt-get update && apt-get install -y --no-install-recommends ffmpeg libcap2-bin && rm -rf /var/lib/apt/lists/*
# On the host's network, --domain needs this to listen on port 443.
RUN setcap cap_net_bind_service=ep /usr/local/bin/swarmcast
USER 65532:65532
VOLUME /data
CMD ["origin", "--config=/data/swarmcast.toml", "--data=/data"]
