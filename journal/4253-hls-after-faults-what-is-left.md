# 4253. HLS output: three fixes, and two that need a shared log

## Two players on one host

[Journal 2852](2852-local-hls-for-each-player.md) told players apart by host and agent, and a second VLC failed in a break. The top address is now always a master playlist, whose variants are in a folder that is drawn for each opener.
A second address for that would have left the printed one wrong, and a list of known agents would have missed televisions. The cost is that a script must follow the variant, as it already had to for a ladder. The rule that refused a lookalike its segments is deleted.

## An old cache

nginx has no value that changes at each start, so its file alone cannot disown [an old playlist](3733-an-old-cache-takes-the-playlist-back.md).

| Option (only the last was built) | Against it |
|---|---|
| `stale-while-revalidate` | A copy that is younger than the limit still goes back, and so does any for players beyond `max_conns`. |
| The time in the cache's key | There is then no last playlist to repeat in an outage. |
| Keep them in `/run` | nginx must then start as root, and two on one machine share the folder. |
| **A cache of their own, which the service empties** | It is one more step in the guide. After nginx restarts, there is no last playlist until an origin answers. |

## Shaka and a backup

[Nothing that was tried](3153-shaka-and-a-backups-sound.md) keeps Shaka in its language, and its requests look like those of hls.js. So a master playlist with several languages lists no backup. hls.js, which coped, loses that too.

## Not fixed

- **Numbers that parted origins both give,** behind a plain cache. A standby cannot tell a parting from a death. To jump at every takeover would be sure, but [stops GStreamer and can stop Shaka](1833-editions.md). No address has two contents, since each has its run's nonce, and the model in `handover_tests.rs` now asserts that.
- **[A window that lacks the other origin's run](3734-the-hls-window-lacks-a-run.md).** It could be cut again from the log, and numbered backwards. But the saved index and the standby's copy would keep other segments under those numbers, which turns a skip into a wrong answer.
