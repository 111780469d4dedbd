# An audit with NAT, Firefox and servers that ail

## The problem

The audit's faults were clean: a server was there or gone. Its stream had one rate, its hosts had public addresses, and its browsers were three Chromiums that never failed.
Of those it saw only the screen, so promises 1 and 3 had never been checked on a browser's bytes from outside.

## What was added

Two broadcasts, `browsers` and `ailing`, are built on the rig of [journal 155](155-auditing-match-day.md), so every earlier check applies to them too.
[The promises](../docs/promises.md) lists what is in each.

| Choice | Instead of | Why |
|---|---|---|
| Many new faults in two broadcasts | A drill for each | A drill has no loss, churn or load. The worst fault below needed a viewer to return from a cut in the second of a takeover |
| The page hashes each `mdat` box that goes to `appendBuffer` | The player's own counts | The log says which frames each box holds, so a browser is held to the same tally as an app, and on bytes |
| A real `tmpfs` that fills | A limit on the size of files | Every write fails, so the restart on a full disk is tried too |
| A process that runs for a few percent of the time | One that is paused | It still answers, but late, and late answers are what mislead |

**A starved machine or a broken promise?** These runs shared 32 cores with a load of up to 180. The audit's sleeper never woke more than 103 ms late, and no delay line held a packet
over 137 ms too long, so a gap of seconds was the program's. Each cause was then looked for in the record, or in a shortened copy with one fault, and not by running it again.

## What it found

Browsers did well. Through kills, pauses, cuts and a swinging rate, both makes were handed every frame that was due, and nothing else. Slow servers were another matter.

| Fault | What happened | Cause |
|---|---|---|
| An app returns from a cut as the standby replaces a slow origin | It received the whole stream for 50 s, and played none | A late answer from the old origin said that it was active. The viewer then asked it for the time for ever |
| A relay's uplink falls to 500 kbit/s | With four newcomers, everyone lost about a third of 11 s. Alone, it cost homes 0.2% and offices 3.3% of 22 s. Killing the relay cost nothing | Probably that the origin seeds a relay first, whatever it passes on |
| The origin's uplink falls to 1 Mbit/s for 20 s | Apps played 20%, beside a healthy standby | The two compare what they have signed, and not what has got out |
| A crowd comes in a quiet passage | One of 30 was let in, never got enough to play, and was not told to wait. An app with 8 Mbit/s of upload that came later waited 47 s | Not established |
| A takeover, while the edge's budget is full | Two browsers that had only the edge lost their places for 26 s or more | Leases do not pass to the standby |

## Wrong guesses, and changes to the audit after its first run

- The first fault was looked for in the core's own rig with a starved origin, and did not appear in 30 tries. It appeared in one of 16 real viewers that were cut off across a takeover.
  Its lease requests were answered on the half-second grid of the starved process, which showed whom it was talking to.
- `ailing` first had an edge of 24 Mbit/s for six viewers, which is less than the documents advise for the stream's peak. It now has 40. That hides the last row above.
- Its slow relay first came 10 s after the origin's slow uplink, and their effects could not be told apart. They are now 30 s apart.
- A paused browser was first held to 8 s at the very instant of waking, when its picture was up to 14.9 s old. Nothing can meet that. It now has 0.1 s, and the report counts those sightings.
- The first `browsers` had no crowd. One was added because all else was kept.

## The second round

Someone who had written neither the program nor the audit repeated it, after each batch of fixes. [The promises](1003-verdicts-on-0.3-and-0.4.md#runs-of-the-audit) lists those runs.
Causes were looked for in the records, and in shortened copies with one fault and debug logs.

| Fault | Copies that showed it | Cause | Now |
|---|---|---|---|
| A weak crowd left current viewers 83% | 2 of 2 | A line printed at each admission showed that the origin let in 4, and the passive standby 23 | [Fixed](240-room-for-a-busy-scene.md) |
| A slow disk made an app call its own connection too slow | 0 of 1 | Probably that video was dated by its arrival, and became durable over a second later. So waiting for it looked like a slow fetch | Fixed |
| An origin that had been starved took the broadcast back, 30 s after that began | 0 of 9 | Inferred: its own input had lagged and then caught up, which looked like the standby falling behind | [Fixed](175-health-is-progress.md) |
| Apps skip for up to 18 s after the origin's uplink recovers | 1 of 2 | Everyone fetches a backlog during a busy scene, and the edge refuses many of the requests. An app whose parents are all servers also takes the origin's uplink for its own downlink, and leaves for 10 s | [Mended later](244-after-a-slow-uplink.md) |
| One app waited 5.8 s for one generation at a split | 0 of 12 splits | Not found | **Left** |
| One browser skipped one generation beside the crowd | None tried | Not found. It had twelve parents, and was getting the whole rate | **Left** |

**The wrong guess.** For the crowd, we first worked out that the reserve was only 13%, and took that for the cause. The figure was right, but the origin that kept the reserve was not the one that said yes.

**One forgery was changed, and no check.** It cut 12 or 18 s out of a Firefox's screen from the 16th second. Firefox took 11 to 22 s to show a picture here, so the cut could be only a later start,
which would explain why one check was once reported as blind. The same length is now cut from a Chromium, which starts within 6 s.

**Listing the claims again found one with no test:** that `--when-full soften` makes room. When one was written, [it did not](242-softening.md).
Two checks are weaker than their claims, and the page now says so: the audit slows a tracker and a relay but kills neither, and the drills allow a sick origin 5 s where the guide says 2 or 3.
