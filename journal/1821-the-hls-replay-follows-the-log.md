# 1821. The HLS replay follows the log

**The problem.** The replay was the live playlist with an end. So whatever live numbering had to drop was lost for good ([1826](1826-a-server-erased-hls.md), [1827](1827-hls-lacked-what-the-log-had.md)).

| Design | Judgement |
|---|---|
| Make the whole index from the log | Not built. Durations need the payloads, so every replay would first read the whole match. |
| **Keep every piece, and list the storyline under names of its own** | Missing pieces come from the other origin, or else are cut from the log. Live players see no change, and the names fit 0.5's nginx file. |
| The same for newcomers to a live stream, with the past numbered backwards from the newest run | Drafted and left out, untried on players. It needs a longer name, and so a new nginx file. It would let an origin in doubt always number afresh, and still offer its window. |

A piece that is cut from the log has no number, so its segment's name gives its generations, and its folder is a check on that name.
If the live playlists have just the storyline, as with no fault and no idle break, they are the replay.

**The cost.** What is cut from the log is not saved, so with no index on either server each start reads it again, and players get 503 meanwhile.
**What is left.** The live window lacks the piece that was growing at a takeover, and live numbers can still come twice: when parted origins meet, or with `--rewind` on an old disk.
