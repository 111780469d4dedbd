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

## A shorter gap

The gap was still noticed only after 0.9 s, or 1.6 s on a slow stream. In the 30 drawn scenarios that crash the origin's
children, most had a median delay 0.5 to 1.5 s higher than the same scenario without that crash. A trace of the origin's leases on a slow stream showed where the
time went: 1.7 s to notice, 1.1 s to refill, and then a second push that began too early in the stream and raced with pulls of the same generations.

Each row takes one mend away. The figures are means of 12 runs: `seeds.toml`, the same at 500 kbit/s, and the same with a larger and more distant origin.

| | Ready p99, s | Delay p50, s | `stalled` |
|---|---|---|---|
| None of the mends | 3.31 | 3.45 | 0.030 |
| All of them | 2.82 | 3.00 | 0.015 |
| Not giving up on children when most miss one report | 3.12 | 3.27 | 0.024 |
| Pushing the whole gap again, wanted or not | 3.07 | 3.20 | 0.020 |
| Offering the gap for pulling meanwhile | 2.92 | 3.13 | 0.020 |
| Inviting new children over 0.5 s, not 0.2 | 2.92 | 3.12 | 0.018 |
| Children taking four of the origin's lanes at a time | 2.94 | 3.10 | 0.019 |
| No crash at all | 2.21 | 2.24 | 0.005 |

Scenario 112, which had `on_time` of 0.9996, 0.983 and 0.965 in three seeds, now has 0.9949, 0.9988 and 0.9984.

**We were wrong that a false alarm costs nothing.** Nobody wanted the second push, but new input still queued behind it. That happened at
cold starts, and cost a slow stream over a second for its first ten. With no fault at all, mending it took the median join there from 3.4 to 2.7 s.

We thought of keeping spare children linked and idle. Once the gap was noticed in 0.4 s, refilling took only 0.3 s more, so we did not build it.

## One rule for what has waited

Gaps and backlogs had a pace each, and fixed waits that guessed when children would return. Now the origin and its children wait 6 s for each
other, so after a short pause they are simply there. Whatever has waited goes at 1.5 to 2 times the rate once children have leased, and what is too
old is only announced. The audit's viewers, who had played 45% of a 3 s backlog on one seed, played all of it on both. A pace of 1.2 to 2 did no better in 26 runs,
and took 7 s to drain. So the 1.5 that did harm in the first table no longer does.

**The audit failed again** (`12b59fe`): a few viewers took up to 6.5 s to resume after outages of 10 s. We had been treating one run of
it as a measurement. With its outages in the simulator at 120 random moments, the runs in which some viewer took over 5 s were:

| | Cut for 10 s | Paused for 10 s | Cut for 6 s |
|---|---|---|---|
| `12b59fe` ¹ | 30 | 41 | 118 |
| Keyframes wait 2 s for a child, not 1.5; the delay drops after any long gap in play | 11 | 0 | |
| Those that queue behind a held keyframe are not taken for a backlog | 0 | 0 | 107 |
| Gaps of up to 6.8 s are pushed again, not 3.6 (`6a3c4db`) | | | 0 |

¹ This row counted a few viewers twice over a restart. All the rows used a simulator changed to keep a paused origin's input, which we did not commit.

A returning viewer looks back 1.5 s and a round trip for a keyframe, and waits for it as long as it can still be played. If the origin had sent that
one to nobody, the wait was 5 s, and the viewer then kept a delay of 7 s into the next outage.

**The price.** New input now waits 0.4 s for children even after a backlog too old to save, where it used to go at once. The first viewer to join
a swarm that has emptied waits 0.6 to 1.9 s for its picture, against 0.2 to 0.7. A pause of 4 s or more loses part of its backlog, and a swarm of
three, which could take the old burst, loses more than it did.
