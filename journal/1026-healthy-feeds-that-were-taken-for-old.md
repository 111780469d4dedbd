# 1026. Healthy feeds that were taken for old

**The problem.** [Dating by timestamps](1020-dating-by-timestamps.md) never gives up on a lag, so each wrong date lasts. We fed it healthy but odd input on virtual time, and these went wrong.

| Input | What happened | The fix |
|---|---|---|
| One presentation time strays an hour ahead | No later picture passed it, so all kept its date, with no lag shown. | Go by decode times, in which any step back is a restart. |
| Slides 3 s apart, with B-frames and no sound | The first B-frame was dated 2.7 s old, and each after it would be 3 s older. | The same. |
| Timestamps that have always run fast, as when 30 frames a second are stamped as 25, and then one stall of 2.5 s | Gaining again passed for a backlog that never ends. At 4% fast, dates jumped back 18 s. | A clock that has gained for its first 15 s must keep level for as long before a gain counts. |
| A burst of pictures, then sound over a still picture | Only the next picture could end the backlog, so the sound kept its date. | A backlog holds only while some track still races. |
| A feed that is skipped for racing | The lag read zero, and nothing warned. | The lag that is shown includes it. Hanging up does not, since such a feed is catching up. |
| A link that comes back after 13 s of silence, at 2 or 20 times real time | It was hung up on at its first read, and its backlog was lost. | The verdict waits 2 s after a silence, once in each period. |

For the stray time, we could have restarted the clock at any step back of over 1 s, as 0.4 did. But reordered slides step back further, and each restart would wear a true lag away.

**Also.** A rendition's file that was added or changed at a restart began from its start, while [the others resumed](1022-resuming-a-file.md). It now joins their schedule.

## What is left

We found these by reading, and did not run them.

- A pipe that pauses for over 6.4 s, and neither skips its timestamps on nor catches up, is never played again. It sends just what a pipe behind a full link does, and the origin warns.
- A clock that is 0.5% slow is 6.4 s behind in half an hour. Allowing for that would hide 18 s of a true lag in each hour, so we kept 0.15%.
- A feed that keeps level, and later runs over 2% fast for good, is skipped with a warning.
- Timestamps that jump ahead within a backlog end its lag, as they must when an encoder drops frames. So does one stray decode time.
- A file's schedule is deleted when its input ends. An origin that is killed in the seconds before it exits plays the file again.

**The tests** are in `crates/server/src/ingest/dating` and `schedule.rs`.
