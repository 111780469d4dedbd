# A standby origin

**The problem.** The origin is one machine. If it was lost the match ended until somebody acted, and if its address could not move, for good.

## No election

Epochs already make two origins safe: each signs only numbers of its own, and viewers follow the highest epoch that they hear of. Agreement would
add nothing to that, and two nodes cannot have it without a third. So all that we built is a failure detector, and a wrong verdict costs only a switch.

Both take the encoder's feed, and both start passive. They send each other a heartbeat every 50 ms, which echoes the other's clock so that it cannot be replayed.
A passive origin that has not heard "I am broadcasting" for 0.6 s begins a higher epoch, at the first keyframe since it last did. An active one that hears of a higher
epoch, from its partner or from a viewer, gives way. Nobody takes the broadcast *back*, so a return never costs a second switch.

The passive origin is a tracker to which everybody announces, and it fills its slots with children who lease nothing. So it can seed one round trip after it decides to.

| Passed over (argued, not built) | Why |
|---|---|
| Both always broadcast, and viewers choose | It doubles the origins' egress for nothing, or needs two swarms |
| The standby goes on in the same epoch | It cannot know that the other has stopped, so one number could get two contents |
| Judging by the children alone | Their progress ends about 1 s after the origin does, and liars among them could force a switch |
| Going on from the very byte where the other stopped | Viewers differ in what they completed, so some would get frames twice |

**When the two cannot hear each other** but viewers can hear both, a plain timeout would have them take over by turns for ever. So an origin that gave way without
a heartbeat goes by its children instead, and stays passive while most of them advance. The places change once.
At first a child advanced only when the oldest generation that it wanted did. With real tabs the origin took the broadcast back in 2 runs of 36. In the one that we traced, a generation stayed pending for 2 s while
twenty later ones completed. Any change in what a child wants now counts. In 36 more runs it never happened.

**Two epochs now overlap.** After a restart, the new epoch is all later than the old. Here both have the same keyframes, so a viewer could play one twice.
It now skips any keyframe dated within 0.4 s of one that it has played. A soak of 5,004 seeds found two gaps in that, in five of them: the viewer had missed the keyframe but played what followed, or had played it in another rendition.

A later soak found a third. An origin that wakes from a pause dates its backlog from before the pause, so its copy of the keyframe seemed a second older than the standby's.
No margin at the viewer bounds that. Only the origin knows how long it slept, so it now gives way, unasked, when it finds a keyframe in the backlog of a pause that its partner would have noticed.

## Measured

540 viewers, simulated, one seed each. The keyframes are at 70 and 72 s.

| The origin is lost at | The standby takes over at | `served` | Seconds of video lost |
|---|---|---|---|
| 70.0 s | 70.55 s | 0.9993 | about 0.1 |
| 71.5 s | 72.05 s | 0.9948 | about 0.5 |
| 70.4 s | 72.00 s | 0.9846 | about 1.6 |

`failover.toml` at full size, three seeds: `served` 0.9965 to 0.9966.

**With real processes, Chromium and nginx** (`web/test/standby.test.js`; emulated links, keyframes 2 s apart). When the origin's link went dead, two tabs never stood still for over 0.25 s,
since they had video in hand. A tab with only the edge stood still for 4.7 s: it hears no manifests, so it learns of the loss only when its fetches time out.

Parting the two origins found a fault that the simulator could not. In 4 runs of 10 a tab froze for 2 to 6 s. We suspected the takeover, but the core had handed over the new keyframe in time.
The page starts its demuxer afresh after a gap. The sound's first packet often comes a generation after the keyframe, so the page saw the same gap again, and waited for another keyframe.
Any skip of over 2 s could do this. Since the mend, the longest freeze in ten runs is 0.65 s.

**What it costs.** Video from the loss to the next keyframe is lost, even if the origin had only paused. Alone, an origin that pauses for 3 s loses nothing, though the picture stands still.
With keyframes 2 s apart, the worst case has the picture moving again a little over 3 s after the loss. Shorter keyframe intervals mend both.

**Not covered.** An origin that viewers cannot reach, but its partner can, goes on saying that it is broadcasting.

**Real machines found that the standby went first** when both origins were started before the encoder. Its patience had run out while neither had any input.
It now counts from when its own input began, which also keeps the origin in its place when an encoder comes back to both.
