# When the origin loses its children

**The problem.** Everything enters the swarm through the dozen or few hundred viewers that the origin
supplies. We drew 40 scenarios at random (`scripts/draw-scenarios.py`), and in five of the nine where
all of those crashed at once, `served` was 0.92 to 0.95. `blackout.toml` had hidden this, because it
crashes only four fifths of them.

The run second by second showed two faults. The origin kept its dead children's seats for 2.2 s. And
what it had sent meanwhile never arrived: only the origin held it, so it had to be pulled from viewer to
viewer, behind everything newer, and that took longer than 8 s.

All figures are simulated. `seeds.toml` is in `scenarios/studies/`, and the numbered scenarios are drawn ones.

## What was tried

| `served` | 36 | 11 | 38 | `seeds`, mean of 4 |
|---|---|---|---|---|
| At first (`d94aaa6`) | 0.929 | 0.934 | 0.952 | 0.932 |
| Silent children lose their lanes after 0.9 s, and the gap is pushed again at once (`1174fb3`) | 0.986 | 0.9997 | 1.0000 | |
| It is pushed again at 1.2 times the stream's pace (`6ffb0e0`) | 0.9989 | 0.9992 | 0.9999 | 0.9973 |
| The same at 1.5 times | 0.967 | | | |

The origin does not need to know what arrived. It notes when its children hold fewer lanes than a
generation needs, and when they have enough again it starts every generation since as if it were new.
Children that have one do not want it, so a false alarm costs nothing.

A burst is worse than it looks: each viewer's wave of pushes lives for 2 s, and those that queue behind a
burst expire. The slower pace has a price too. In scenario 58 the origin crashes 4 s after its children,
still a second behind, and `served` is 0.975 where the faster pace gives 0.992.

## The generations that were half out

Two or three generations still took 5 s. Viewers had pushed the few packets that they had, and their waves
were over when the rest came. A viewer now starts a wave again when a push helps a generation that has been
stuck for 0.75 s. In nine pairs of runs `stalled` fell in eight, by a fifth on average, and one `served`
rose from 0.970 to 0.9999.

**Wrong guess:** we first tried this before the pacing, saw two runs better and two worse, and dropped it.
The bursts had drowned the effect.

## The origin's own return

The same happens when the origin comes back from a crash or a cut, just before a keyframe. There were three
causes. The keyframe went out on the first few lanes. After a restart nobody wants pushes in an epoch that
they have not heard of. And what had waited left in one burst, which is why simply holding the keyframe
longer had done harm ([entry 30](30-many-machines.md)).

Now the first manifest goes as soon as there is a child, the keyframe 400 ms later, and the lag is made up
at the same gentle pace. With 150 viewers, two kinds of outage, three moments of return and 24 seeds, runs
with `on_time` under 0.99 fell from 12 of 144 to none.

## An origin that stood still

The outside audit pauses the origin for 3 s, and allows viewers 5 s to resume. They had always taken 4.3, and then one took 7.4.
On waking, the origin signed the 22 generations that had piled up and sent them at once, to the one child that had not given up on
it. The others decoded a fifth. All 22 bear the date of the pause's start, so they expired together after 4.3 s, and the scraps
that were played then had counted as resuming. Those plays also set the delay to its ceiling, so the picture stood still for 3 s more.

The simulator had hidden this, since its source drops what the origin does not read. With one that keeps it, and 47 viewers for 50 s
(the mean of four seeds):

| | Paused for 2 s: `stalled` | For 3 s: `served`, `stalled` |
|---|---|---|
| Before | 0.137 | 0.934, 0.181 |
| A viewer drops its delay when the dates leap | 0.095 | 0.934, 0.124 |
| And the backlog waits 1 s, then drains at 1.2 times the rate | 0.057 | 0.977, 0.101 |
| The same, waiting 0.6 s | 0.048 | 0.989, 0.081 |
| Waiting 0.3 s | 0.042 | 0.995, 0.074 |

We kept 0.6 s, since real children may be slower to return. The last 0.6 s before the pause is pushed again too. That cost 0.01 here,
but in the audit those generations had been held up for 3 s. A backlog of over 3.6 s cannot be saved, and is left as it was.

**Too gentle.** The audit then failed another way (`d569750`). New input waited behind the backlog for some 20 s, and when the origin was cut
off 10 s later it took ten unsent generations with it. We had reused the pace that suits a gap, without asking how long it takes. Draining at 1.5, 1.8 and
2.5 times the rate all served 0.994 to 0.999 in three seeds, so **it is now twice the rate**, and the queue is empty in about 5 s.
The audit then passed twice, but its viewers played 45% of the backlog in one run and 99.7% in the other, so real children return less neatly than simulated ones.
Dropping a backlog and telling viewers so might be sturdier than saving it. We have not built that.

**A slip.** The first version took every generation of a healthy stream for a backlog, and even so improved these figures.
It showed only because a pause too long to trigger it got worse. A test now holds that a steady stream never waits.

**Left.** The gap is still noticed only after 0.9 s, so such a crash stalls the picture for a second or two,
and the delay then stays high for half a minute.
