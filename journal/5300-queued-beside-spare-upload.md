# 5300. Queued beside spare upload

Two reports looked alike, and we guessed at one cause that was new since 0.6.0. They had two, and both are older.

## A weak newcomer, and a margin of four streams

A test has two viewers with 12 Mbit/s feed four who upload nothing, under a cap of 6. A seventh, with 1 Mbit/s, was once queued for two minutes while both uplinks were 40% full.

We printed admission's sums in a run that passed. The two declared 297 to 324 lanes, and the safety margin took 126 to 155 of them. That left 16 to 41 spare, and the newcomer needs 21.
It fits only while they declare about 261. An estimate that has once been cut recovers to 0.85 of its best without proof, which is 264, and a swarm with upload to spare never gives it the proof.
The failed run's log has no sums, so this is inferred: its sixth viewer also got in late, which puts the two between 222 and 261.

| Option | Verdict |
|---|---|
| Probe an idle uplink again | Not built. A train finds the line's speed and not what other traffic leaves, so it would undo real cuts in every swarm. |
| Cap the margin at one uplink, or at half the surplus | By the sums, it would also bind among ten weak uploaders, where the margin is needed. |
| **Open a third of the margin, and at most one stream, to one who has waited 10 s** | Chosen. The margin of a small swarm stands for losing one uplink, and its owner's demand goes with it. The newcomer now fits down to about 200 lanes. |

It applies only once every claim has been tried, and where there is no lower rendition.

## One viewer of sixteen

Sixteen real apps, on lines of 0.5 to 20 Mbit/s with 5% loss, joined under a cap of 4 Mbit/s. [One run of each](4852-one-loader-for-pages-and-apps.md) had suggested a regression. The simulator let in all sixteen with either build.

Those hosts have public addresses and firewalls. Such a viewer sees its own address in the tracker's reply, and calls itself open, so no tracker asked it to punch. Nobody could connect to it.
A newcomer then never measured its uplink, and counted as uploading nothing, even with 20 Mbit/s. The simulator has no such host.

Now an open parent is told of any caller that is 2 s old. Telling it of every caller would cost a tracker a dozen more packets for each join, for a rare case.

| Watching after about 45 s, in each run | |
|---|---|
| 0.6.0 | 7, 1 |
| Before | 10, 6 |
| Now | 16, 16, 16, all within 20 s |

**Left.** Such a viewer still calls itself open. So it is named to viewers behind symmetric NATs, and by neighbours without a punch, in vain.
