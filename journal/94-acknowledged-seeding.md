# Acknowledged seeding

**The problem.** The origin never knew whether a generation had got out, so it guessed in four ways ([entry 17](17-losing-the-seeds.md)). It kept a fading
memory of how many lanes were usual, reckoned backwards when a gap must have begun, detected its own pauses in order to wait for children, and
paced a backlog by its age. A burst from the encoder matched none of these, and went out as it came.

**What it did not know** was already in every report. A child that has a generation stops asking for it, which is a selective acknowledgement. The origin
only had to remember whom it had pushed each one to.

## The rule

A generation is lost if the children that were sent it, and are still heard, hold too few lanes to decode it, and children with half of the lanes still want it.
The origin then goes back to it and sends again from there. Everything goes through one token bucket, at twice the stream's rate with a burst of 0.5 s,
whether it is new, a backlog or a retransmission.

An acknowledgement can only spare a retransmission. Nothing waits for one, so a child that withholds them cannot stall the stream.

## Measured

Thirteen small scenarios: the origin's children all crash (three sizes), the origin restarts (three moments), it pauses for 2, 3, 6 and 10 s,
two cold starts, and one with no fault. The long pauses lose video in any design, which is why the means are low. All simulated.

| | Seeds | `served` | Delay p50, s | `stalled` | Restart at a keyframe: `served` | No fault: delay, s |
|---|---|---|---|---|---|---|
| Before | 3 | 0.9565 | 2.31 | 0.072 | 0.995 | 1.67 |
| Acknowledgements alone (`91b8607`) | 3 | 0.9552 | 2.43 | 0.063 | 0.974 | 2.0 |
| The same, waiting 0.2 s for more children before going back | 3 | 0.9539 | 2.34 | 0.067 | 0.960 | 2.0 |
| Before | 6 | 0.9564 | 2.32 | 0.073 | 0.995 | 1.63 |
| **With a keyframe held for returning children** | 6 | 0.9562 | 2.34 | 0.070 | 0.995 | 1.67 |

Those runs had a burst of 0.6 s. One of 0.3 s did as well, and a pace of 1.6 no better.

**Why the pure design lost.** After a restart nobody asks for pushes of what lies before the first manifest that they hear. So we let the origin's children ask for
all that they lack. But *their* children still did not, so the keyframe crossed the swarm by pulls, and in a third of the runs came too late.
Worse, the first viewers of a cold start now asked for their backlog, new input queued behind it, and the delay that this caused stayed.

Nobody can acknowledge what they have not heard of. So one guess remains: once the origin has had an audience, a keyframe waits up to 2 s for it to come back.
The detector for most children missing the same report also remains, as the loss timer.

**The price.** After a pause of 10 s, `on_time` is 0.70 against 0.73, with the same `served`; the median delay there is 1.6 s against 2.2.

We did not use the children's ranks. A rank says how far one child has got, but not whether different children hold the same packets.

**A gap that is too long is left.** At first the origin went back as far as was not yet stale. After a cut of 7 s that sent 6.4 s of video with no
keyframe at its head, ahead of what viewers could use, and `on_time` in a tight swarm was 0.94 to 0.995 over 12 seeds. Now it goes back only if the whole gap is still
in time, and all 12 have 0.994 or more.
