# 7301. An HLS input behind a load balancer was saved 25 times

**Found by** the outside check of 0.7.0, reports 1. The playlist was redirected to another host at each reload. With `--retain`, the copies pushed out 650 of 1,000 pictures.

**The cause.** The cursor knew an entry by its number and its whole address, so each reload was a packager's restart. The download that shows a break to be harmless was forgotten if another break came first.

| Option | Verdict |
|---|---|
| Save each digest once | Not built. It loses [an advertisement that comes again](4100-an-hls-segment-is-known-by-its-bytes.md). |
| Know an entry by its address as written | Not built. It fails if the server writes the host or a session into each address. |
| **Follow on by number, and check new names by their bytes** | Chosen. |

**The fix.** A playlist that has our newest number under another name follows on. The saver takes that for a break at most once a minute, which costs one download. So it does an old copy between new ones, which had a low-latency input saved twice if the hosts were not equally up to date. Unsaved segments get the newest address, and each break keeps its anchor until that has been tried.

**The cost.** If two packagers take turns under the same numbers, only one's copy of each segment is saved between checks.

**Tests.** `so_it_is_if_each_reload_has_other_addresses_and_a_restart_among_those_loses_nothing`, and `hls_input_behind_a_redirector_is_saved_many_times.py`: 1.1 fetches of each segment, where it took 25.6.
