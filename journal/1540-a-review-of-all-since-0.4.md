# 1540. A review of all that changed since 0.4

A reader who wrote none of it went through the change from `b1cd8a3c` to `a9a36b9c`, by risk. That is 84,000 new lines, so much was not read.

## Bugs that it found

Each has a test that fails without its fix.

| What happened | Why | Now |
|---|---|---|
| **A confirmed change to a match was lost.** A server had outlived the other, its disk went back, and the other returned before it did. | It read the copy in its memory only after a call had failed. A call that worked cleared the copy unread. | The copy is merged before it is cleared. |
| **A repeated `DELETE …?recording=delete` took a second recording.** Each server had added a match of that name while they were apart, and one had been removed with its recording kept. | Once both were gone, the name stood for whichever sorted last. | It is refused, with both ids. |
| **`export` exited with 0 and wrote no file,** if nobody read its standard error. | The broken pipe passed for a player that had quit. | A note that cannot be written is dropped. |
| **The log was trimmed though its saved input had been cut short,** so neither had that video. | A torn end counted as sound in any segment. | Only the last of a stretch may be torn, and only beyond what was synced. |
| **Old video was served under another generation's name.** A page would refuse it, but an HLS player would not, and a cache keeps it for six hours. | On a nearly full disk, the other origin's copies are deleted and numbered from zero again, within one look at the folder. | A record is served only if it has the number that was asked for. |
| **On a small disk, the log took the room that the input needed,** so recording stopped early. | A pipe with no pacing could get 128 MB ahead of the thread that saves it. | It may lead by a 32nd of the disk, if that is less. Live input still never waits. |

The last showed as one failure in nine of `as_the_disk_fills_only_the_log…`, in an unoptimised build on a busy machine. With that thread's sleeps stretched to 1 s, the old code failed five times of five, and the new passed.
Our first fix changed nothing, because the wait for the pipe's first byte made it pass for live. That wait no longer counts.

For the deletion we also thought of keeping the order of removals in the catalogue. Two servers cannot agree on that order, and a refusal loses nothing.

The commits since `a9a36b9c` had one more. A newcomer that had waited at a busy tracker left it at its first reply, because that cleared the count of refusals and not the last refusal itself.

## What was read, and held

- The saved input's queue, covers and gaps; `--retain`; joining two folders; a folder of 0.4 on a full disk.
- Signed time through trackers and parents. Every path ends in the asker's own nonce, and is counted from when that was drawn.
- Delegation. A tracker's pass cannot make a relay or a free stream, and the origin checks a manifest that a tracker passes on.
- Shares of the edge's budget, and the cap across threads and streams.
- The dating of input, the opening's verifier, a page's check of old video, and HLS tickets.

The parsers in `media`, the TCP filters, the swarm's own rules and the lab were not read.

## Left as it is

- A replay counts all the HLS players at one address as one, if they share a ticket or need none. That is a known issue now.
- Under `serve`, only a running match trims its log. That is a known issue too.

## Circles and repeats

`scripts/layers.py` now refuses circles in `server` too. There were eight, of 66 files in all. Nearly all came from a small type in a folder's `mod.rs`, and went when that was given a file.

A search for runs of six like lines found 181 pairs in new code. All but 23 match only in shape, as lists of constants do, and the longest has eleven lines. Reading found one function that was written twice, the one that makes a folder durably. There is now one.
