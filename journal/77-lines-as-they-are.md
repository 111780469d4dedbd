# A harder lab, and how the old core fared in it

**The problem.** The core's rules had been fitted to a lab with a steady stream, downlinks that were always wide enough, and
other traffic that never reacted. Two faults were found by hand that no scenario could show: a viewer on a slow line was sent
twice the stream for ever, and a burst of 3 s from the encoder had viewers shed.

**What was added,** before any of the core was changed, so that the old and the new could be judged alike:

| To show | Keys | Figures |
|---|---|---|
| A real encoder's bursts | `swing`, `frames` | `steady_delay_s` |
| Real lines | Percentile tables, `uplink_trace` | `overrun`, `stalled` for each group |
| The household's own traffic | `tcp_up`, `tcp_down` ([entry 76](76-competing-tcp.md)) | `tcp_share` |
| Trouble that passes | `hiccup`, `origin_pause` | `viewers.shed` |

Every default leaves an older scenario's report as it was. The soak draws the additions from seed 1,000,000 on, so that its
older seeds still replay.

**The old core,** at `216c8b0`, on `lines.toml` with one seed:

| | Measured | Expected |
|---|---|---|
| `groups.slow.overrun.p99` | 7.6 | At most 1.1 |
| `wire_cost` | 1.52 | At most 1.27 |

The other expectations held. So the homes were served well enough, and what the old core lacked was a limit for each path: the
worst slow lines were sent more than seven times what they could carry.
