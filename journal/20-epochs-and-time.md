# Epochs and signed time: safe by construction, live by repair

## The problem

No number may ever get two contents, whatever the origin's disk and clock say. And no viewer may play
anything over 8 s old, whatever its own clock says.

## The design

| Question | Chosen | Passed over (argued, not built) |
|---|---|---|
| Numbers | An epoch for each start: a count that only orders them, and 64 random bits that make them unique | A counter on the disk repeats after a restore. The wall clock repeats when it is set back. Asking the swarm first makes safety depend on reaching the viewer who saw most. |
| Order after amnesia | A viewer shows the origin a later manifest, and it steps past | Viewers taking any new epoch would let a replay drag them backwards. |
| Time | The origin signs its clock with up to eight viewers' nonces; each counts from when it *sent* its own | Halving the round trip is more exact, but then a delayed answer makes old video seem fresh. |

No test, fuzz run or seed has broken the safety of either. Liveness was another matter.

## What broke

The rig in `crates/proto/tests/hostile` steps an origin and a few viewers a millisecond at a time,
with 30 ms round trips and a keyframe every second. Four ways to go dark for good turned up:

| Case | Cause | Now |
|---|---|---|
| Empty disk, clock back an hour, input two minutes later | The origin stepped past later epochs only in its first 60 s, so that twins could not leapfrog for ever | It may step at any time, but only 8 times a run |
| The same origin with prompt input, and one old manifest replayed after 95 s | The same. One replayed packet ended the broadcast for everyone | The same |
| A run that told the time but recorded nothing, then a lower epoch | Viewers refused time from a lower epoch, and held no manifest to show the origin | The nonce proves freshness, so any epoch is taken |
| A request for the time that lay 10 s in a frozen origin's socket | Everything seemed 10 s older until the refresh, ten minutes later | An answer slower than 1 s is asked for again, and the later of two readings is kept |

## Resuming

From the origin's return to the first play of its new epoch, for four viewers of eight in each of 20
runs that kill it 10 ms further into a generation. The limit is 3 s and a keyframe, so 4 s.

| It was down for | Before | After |
|---|---|---|
| No time | 4.35–4.53 s | 2.28–3.43 s |
| 0.7 s | 3.49–3.83 s | 2.43–2.75 s |
| 3 s | 1.36–1.51 s | 1.36–1.51 s |

The quick restart was the slow case: the origin's children waited 2.2 s for the dead link to time
out before they asked for its new key. They now ask after 0.9 s of silence. With an empty disk and a
clock an hour slow, after 1 s down, it takes 2.9–3.1 s; before, up to 4.01 s.

## What is left

Twins whose swarms meet stop outbidding each other after 8 steps each, and the loser's viewers stay
dark, because their own origin cannot sign the winner's time. Safety holds, and we left it there.

Coded packets name their generation by one byte of the epoch and 16 bits of its place. An honest
neighbour that is an epoch behind could therefore look like a polluter, once in 256 restarts and only
if place and length match too. The origin now draws a byte that differs from the epochs that it knows.
After an empty disk the chance remains, and costs a viewer one supplier.
