# 134: Deployment that has been run

## What writing the guide found

Every part had its own page, and nobody had gone from one end to the other. Four things were missing between them.

| Gap | Options | Chosen |
|---|---|---|
| OBS sends to one place, and there are two origins | The origin forwards its feed, which dies with it. An OBS plugin, which Debian lacks. ffmpeg's `tee` beside OBS. | `tee`, with a `fifo` for each output so that one dead origin holds nothing up |
| The origin served the page, so with it lost no newcomer could reach the standby | Proxy it through the edge, outside the budget. A plain copy. | A copy, in a site of its own |
| The edge's file had to be edited by hand for TLS, and was rewritten at each start | Flags for paths on another machine. certbot's paths. | certbot's |
| A service with no fixed user can read neither certbot's files nor a live config | A fixed user and a group. Everything in its data folder. | The data folder, with a hook for renewals |

## The guide, followed

A script cut the commands out of the guide and ran them in order, on three bare Debian 12 trees in network namespaces, with the `.deb`, real certbot, nginx, ffmpeg, OBS 29 and Chromium.
It needed no change to any command. Pebble stood in for Let's Encrypt, a hosts file for DNS, and a script for each of `ssh` and `systemctl`, which ran the unit's own command as an unprivileged user.
The `apt-get` lines were run first, outside the namespaces.

| Step | Time |
|---|---|
| Packages, on four machines in turn | 76 s |
| Certificates, two origins and the edge | 73 s |
| From starting OBS to a passing `check --strict` and a picture at the HTTPS page | 17 s |
| Building the `.deb`, if there is no release, on a busy machine | 10.5 min |

That is under three minutes of waiting, or a little over thirteen with the build. It leaves out a person's reading and typing, renting the machines, and DNS.

Then, in the same run: stopping the origin froze the tab for 0.25 s, and a newcomer got in meanwhile. Stopping the standby, now live, froze it for 0.65 s. Both rejoined the feed by themselves.
A forced renewal reached the running origin.

## OBS

`make obs-test` presses its Stop and Start while three tabs watch. After absences of 1, 12 and 3 s, the pictures moved within 1.5, 2.3 and 2.2 s of Start. The first version of the test failed because OBS
ignores a Start that comes within a tenth of a second of its stopping, and says that it has obeyed.

## Containers

**The image has not been built or run.** The machine had no Docker daemon and no registry, and Podman could not start a container on it. The Dockerfile's `make web`, and a build with the page in it, have been run outside a container.

The Compose file passes `docker-compose config` (1.29). Its commands for the origin, the standby, nginx and Prometheus were then run as plain processes, with folders for volumes: `swarmcast check` passed, and Prometheus
scraped both origins. That shows nothing of the images, the volumes' owners, the health check or Grafana.
