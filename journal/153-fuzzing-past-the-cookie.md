# Fuzzing past the cookie

## The problem

The `wire` target sends an origin one datagram, which cannot hold a good cookie. So admission, the panel, the survey and leases were
fuzzed only through what `neighbour` does to honest requests. Nothing fuzzed what a viewer makes of an edge's responses, or the dashboard's port.

## What was added

- `tracker` fills in the cookie, and lets up to 256 callers of every kind claim anything to an origin with two renditions and an edge.
- `edge` is `neighbour` with a cache that lies, and one viewer that depends on it.
- `dashboard` is `http` for the other port.

SRT has no target. We read three words at fixed places, and ffmpeg's libsrt does the rest.

## Ten minutes each

On one core of a loaded machine. None found a crash, a hang or a broken promise.

| Target | Runs | Target | Runs | Target | Runs |
|---|---|---|---|---|---|
| `neighbour` | 12,686 | `signal` | 324,399 | `http` | 1,475,896 |
| `edge` | 33,813 | `stun` | 329,192 | `remux` | 1,663,781 |
| `tracker` | 70,240 | `ts` | 796,025 | `rtmp` | 1,284,476 |
| `log` | 87,771 | `input` | 925,794 | `ticket` | 32,715,309 |
| `sctp` | 107,260 | `wire` | 1,089,368 | `watch_link` | 40,825,920 |
| `dtls` | 145,945 | `dashboard` | 1,185,231 | `player_http` | 142,228,716 |

The first three were still reaching new code at the end, and deserve hours.

## What failed

At first `dtls` and `sctp` broke their limit of 20 ms, `sctp` on an empty input. Every node that they made ran the DTLS library's
self-tests, which took 10 ms for each end in an instrumented build. We were about to leave set-up out of the time. Building the
configuration once in a process did better: the limit stands as it was, and `stun` and `signal` make five to seven times as many runs.
