# Fuzzing, a thousand seeds and a three-hour match

## Fuzzing

Each target ran for 14.3 CPU-minutes, on the corpus of an earlier run of 11 minutes by the clock.
**None found a fault.** Reading the code ([20](20-epochs-and-time.md), [21](21-open-internet.md)) came
first, and what it found were losses of service, which these targets do not judge.

| Target | Inputs | Edges |
|---|---|---|
| `wire` | 3,900,846 | 3,042 |
| `ts` | 13,050,329 | 236 |
| `log` | 451,203 | 574 |
| `watch_link` | 140,411,916 | 298 |
| `neighbour` | 63,495; and 24,322 in 7 minutes more on a later core | 4,072; 4,352 |

`neighbour` simulates up to 24 s for each input, so it manages only 70 a second and was still finding
new edges. It deserves hours.

To see whether it can find anything, we planted four faults: no hash check, no check of lateness,
blaming relayed packets on the relay, and convicting on a digest's word. The 43 inputs that we first
picked caught three. The whole corpus caught the fourth, so that input is committed too.

## Seeds 0 to 999

No violation and no panic, in two runs. In the first, two swarms had not recovered ten seconds after
their last fault. Both had been partitioned.

**Seed 763** was the worse: 41 of 61 viewers stayed dark to the end. Cut off together, they had leased
all their lanes from each other, so none lacked a supplier and none asked for one. Now a viewer that
has seen no new manifest for 2 s looks for three more suppliers, and asks any that is far ahead of it
for its newest manifest. We could not reproduce this in the small rig, so the seed itself is the test.

**Seed 863 failed for longer**: served was 0.68 in those seconds. It was the same island with a thin
bridge: manifests got across, so its viewers saw no reason to look further, while the stream did not.
Only a generation verified in good time now counts as news. Later changes had already hidden the
failure by chance, so the cure was checked on the version that showed it, where the run's `served`
rose from 0.82 to 0.98.

## Three hours

`scenarios/extra/three-hours.toml`: 100 viewers, 30% down each minute, past the wrap of the 16-bit
generation numbers. Served and on time are both 1.0000, with no violation.

The simulator's own memory is **not** flat: it grew from 32 MB to a peak of 109 MB. A heap profile puts
77 MB in the lab's records of each second and generation. To measure the nodes alone, the rig
replaces a viewer every 3 s and then counts the bytes that dropping each node frees:

| Heap bytes | After a minute | After three hours |
|---|---|---|
| Origin | 1,049,631 | 1,049,759 |
| Tracker | 22,216 | 22,216 |
| A viewer that stayed | 1,027,358 | 1,028,862 |

`make test` runs five minutes of that. For all of it:
`cargo test -p swarmcast-proto --test hostile -- --ignored --show-output`.

## Blackout over real sockets

`scenarios/extra/blackout-300.toml`, a process for each viewer, on three successive versions of the
core: no violation, and served 0.9987 and on time 1.0000 each time.

## Fuzzing again, for release 0.3

All 20 targets ran for ten minutes from the committed corpus, twice: at `4c583c38` with a core each, and at `384f0ca3` with ten to eight cores. **None found a fault.**

| Inputs, in the first run | Targets |
|---|---|
| Over 40 million | `player_http`, `ticket`, `watch_link` |
| 1 to 9 million | `input`, `playlist`, `remux`, `rtmp`, `srt`, `ts`, `wire` |
| 160,000 to 470,000 | `dashboard`, `dtls`, `log`, `sctp`, `signal`, `stun` |
| 35,000 to 83,000 | `edge`, `neighbour`, `tracker` |
| 9,312 | `http` |

For the last four, ten minutes is a shallow search.
