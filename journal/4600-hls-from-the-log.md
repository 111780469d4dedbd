# 4600. HLS is a function of the log

**The problem.** HLS kept a history of its own: an index in a file, which the standby copied over TCP along with recent video. Ten files mended the two copies after each kind of fault,
and six known issues were left. With terms, both origins' logs have every generation, so that history had become a second copy of the first.

## Who decides the cuts

| Design | Judgement |
|---|---|
| Each origin cuts the generations that it sees | Not built. The numbers depend on where it began, and durations need the video, so a restart would read the whole window. |
| The server hands the origin a cut for the next manifest | Not built. It needs no call from the signer, but a cut then waits for one more generation. With a fragment or a slide every few seconds, so would every playlist. |
| A few bytes in every manifest | Not built. A piece's start can move back to a keyframe once its time is known, and every viewer would pay for each generation. |
| **The signer shows each generation to the cutter, which may add one finished piece** | 74 bytes for each piece. One that finds no room waits for the next manifest, so the limit of 255 bytes is never reached. |

Readers use only the archive. That adds up to 0.1 s to a playlist, the time between two looks at the log.
The writer too reads its last cut from the archive, on another thread, whether it has taken over or restarted. Generations wait for that uncut, and their cuts are signed a little late.

## What names a segment

The plan was the term of its last generation. But an origin can die after it has listed a piece, and before the standby has the generation that ended it. The standby then cuts the same video under another term,
and the playlist would name another address under the same number, which RFC 8216 (6.2.1) forbids. So a name has a hash of the video instead. Parted origins with one encoder then write the same playlist, though their generations differ.
The cost is nine random digits for each segment, about 4 bytes once compressed. By that sum a three-hour playlist grows from 20 kB to over 40.

## One number for two segments (known issue 1821)

A standby cannot tell an origin that has died from one that it cannot hear, and nor can that origin. So both go on numbering. With one feed they agree. Two ladders have their keyframes at other times, and so may two encoders.

| Design | Judgement |
|---|---|
| Leave it | The first form of this change. A player behind a plain cache could repeat seconds. |
| Cut both ladders by the input's timestamps | Not built. Each ladder forces keyframes by its own clock, and two encoders would be left. |
| Jump at every such takeover | It costs every player a stall of up to 7 s ([2651](2651-placeholders-after-a-jump.md)), even behind our nginx, whose `ETag` already shows when a jump is needed. |
| **Jump before the first playlist for any other caller** | Behind our nginx nothing changes. Others get the jump, and never a number that may have two meanings. |

The winner of a meeting likewise jumps if its log turns out to have higher numbers, from the branch that lost.

**What is left** is a lone origin's disk that is rolled back in place, with its inodes and within one boot. Its files are then exactly those of an origin that was killed at that moment, so no rule that reads them can tell the two apart.
A note in `/dev/shm` could, but a container loses that at each restart, and so do our units, which have `DynamicUser`. To jump at every restart would stall every plain player, and take its window, for a fault that needs a snapshot.
The new run's video is later than any that was played. So a player that goes on by number repeats nothing, but waits for as long as the snapshot was old, and skips that much.
[Journal 5000](5000-a-disk-that-is-rolled-back.md) later closed this.

## The past before a jump

It is the log's storyline, numbered backwards, as before ([1833](1833-editions.md)). What is new is that it can grow, when the other origin's run is backfilled.
So an edition is no longer stored. It is a hash of where the past's runs end, and a player whose edition is out of date gets only what follows the jump.

## Who answers

An origin that stands by now serves playlists and segments, but still holds no leases, or the two would each fill the budget.
It used to forward every request of an edge that the other did not hear. We first deleted that outright, which left a cache that can reach only the standby with nothing.
Now it passes on only the question of the lease: always for a plain cache, and for our nginx once that says that the other origin has not answered.

nginx waited 3 s for an answer about a player, and then 4 s for the playlist, which is longer than a player's three segments last. A second for each would have cut off honest answers, which can take 2 s when the budget is full.
So it first asks for an answer at once, and only after a 404 for a patient one.

A standby used to serve the window after a death in a break only while the dead origin's port refused its calls. It makes no calls now, and goes by its trackers' word alone.
That is wrong only if the origin lives and has video again, while neither the standby nor any of its trackers hears it, and the standby has no feed.

## Measured

Real origins and nginx on one overloaded machine, with no loss or delay, and one feed with keyframes 2 s apart. The origin that broadcast was killed, paused or cut off. A fault of the standby disturbed nobody, before or after.

| Who | 0.6.0: video lost | Longest still | Now: video lost | Longest still |
|---|---|---|---|---|
| Scripted HLS players, with tickets | 1.4 s | None | None | None |
| Apps with no peers | 2.4 s | 2.5 to 3.0 s | None | 0.38 s, and 0.34 s with no fault |

hls.js, Shaka, Chromium, ffmpeg, GStreamer and VLC were run through a kill and a pause. With nginx waiting 1 s for a playlist, VLC stood still for 1.06 s at the pause, and 276 of its frames were missed or doubled.
At 0.5 s, none lost a frame in two pauses, and those that keep time fell at most 0.08 s behind. VLC has about a second to spare, so a fault at another moment may still show there.

## Wrong guesses

- The newest piece was first chosen by its date. Dates go by the video, which can run ahead of the clock, so a piece after a jump could seem older than the one before it.
- Live segments were first read only from the log's files. But on a full disk the log keeps only its newest two, which can be seconds. So the archive holds the last minute in memory.
- The copy says that it is behind only a moment after a hole has opened. Meanwhile an origin that had just given way listed only what followed the hole. It now looks for holes itself.
- The copier of the window also told each origin what the other had leased on the edge. That part had to stay, as `rewind/partner.rs`.

## Not built

The low-latency playlist still has a cutter of its own, and begins afresh at a takeover. Its parts could be runs of generations, named like video that no cut describes, but its target would have to be signed too.
