# Fewer introductions

**The problem.** A tracker names a dozen suppliers to each newcomer, and tells each one behind a NAT to punch. That fell
short in two ways, and counting its postcards by kind showed that they need different cures.

- **A big tracker runs out of processor.** It took 11,800 to 13,200 joins a second on the EPYC, against 20,000. The
  kernel had 79% of its profile, and 12 of a join's 15 datagrams were introductions.
- **A small origin runs out of bytes.** In drawn scenario 20, 200 viewers a second come to a tracker with 109 kB/s. Lists of
  suppliers took 51 kB/s and introductions 37, which left cookies and the time for about 60 newcomers a second.

The simulated runs here set `0fb06f2` against that commit with only these changes.

## Parties, for the processor

In a rush, a supplier with much room stands in for others like it until it has been named to eight newcomers, and one
postcard tells it of them all (`tracker/parties.rs`). Everyone is still named as many suppliers as it asks for.

Only the roomy stand in, and only for the roomy, so a false claim of room wins no more children than before. A list
draws punches only once for each range in it, so it is no better for aiming a flood.

| Parties form | Tracker on the EPYC, joins a second | Join p99 at 5,000 a second, s | At 10,000 (`studies/nat-rush.toml`) |
|---|---|---|---|
| Never | 11,235, 9,830, 13,106 | 2.68; 2.66 in a longer run | 2.77, 2.75 |
| After 64 introductions in 25 ms (`51ab1ef`) | 24,957, 23,879, 27,550 ¹ | 2.71 in the longer run | |
| Above 60,000 a second (`ba395c9`) | | 2.71 | |
| **Above 80,000 a second** | 24,449, 27,033, 22,994 | 2.69 | 2.84, 2.82 |

`served` was 1.0000 in every one. **Parties cost the slowest joins 0.07 s,** since introductions wait and suppliers get
children in bursts. So they form only from about 7,000 joins a second. The simulator does not charge for a tracker's
processor, so it shows their cost and not their gain.

¹ **These three flatter.** The benchmark's crowd sent one advert for each reading of its socket, and once joins were
quick it fell behind: in the last run only 889,930 viewers were up to date. It now keeps up, and prints the rate. The
first and last rows have 39,000 to 41,000 adverts a second.

**Not built:** rarer adverts. A million viewers already advertise only every 25 s, and introductions reach them
through a NAT's mapping, which may last 30. Nor did we try leaving adverts unanswered, since the answer is how a
viewer knows that it is listed.

## A crush, for the bytes

Parties of eight cannot form among 200 joins a second. Instead a tracker that is out of budget names as few as four
suppliers (`tracker/crush.rs`), and viewers ask those for the rest, as [tabs do](43-neighbours-as-trackers.md). Scenario 20,
seeds 1 and 2, with a crush from 70% of the budget:

| Fewest named | Viewers ask neighbours first | `served` | `on_time` |
|---|---|---|---|
| All, as before | No | 0.693, 0.715 | 0.9936, 0.9958 |
| 6 | No | 0.800, 0.751 | 0.9924, 0.9736 |
| 6, with a pause of 0.4 s for 1.2 | No | 0.482, 0.801 | 0.7651, 0.9971 |
| 4 | No | 0.860, 0.857 | 0.9972, 0.9971 |
| 4, with a pause of 0.4 s | No | 0.820, 0.833 | 0.9951, 0.9972 |
| 4 | For 2 s | 0.924, 0.932 | 0.9968, 0.9969 |
| 4 | For 4 s | 0.937, 0.946 | 0.9969, 0.9972 |
| 5 | For 4 s | 0.931, 0.935 | 0.9952, 0.9970 |
| 5 | For 4 s, without Notices | 0.923, 0.928 | 0.9963, 0.9968 |
| 6 | For 4 s | 0.916, 0.922 | 0.9959, 0.9967 |
| 5 | For 8 s | 0.945, 0.947 | 0.9962, 0.9958 |
| 4 | For 20 s | 0.946 | 0.9881 |
| 3 | For 20 s | 0.921, 0.899 | 0.9800, 0.9778 |

**Wrong guess:** that the more neighbours did, the better. Viewers that went on replacing suppliers through them fell
behind: with three named, the worst 10 s had an `on_time` of 0.83. We took four, and 6 s.

**When it begins** matters to a tracker that is busy but coping, as in scenario 46:

| A crush begins at | 20: `served` | 26: `served` | 46: join p99, s | Join p99 at 5,000 a second, s |
|---|---|---|---|---|
| Never | 0.693, 0.715, 0.557 | 0.833, 0.797, 0.799 | 8.21, 9.38, 7.85, 8.49 | 2.68, 2.64, 2.66 |
| 40% of the budget spent on naming (`bc3acd4`) | 0.949, 0.951, 0.949 | 0.9996, 0.9998, 0.9995 | 9.86 | 2.81, 2.78, 2.77 ² |
| 30% on naming, and 75% in all (`ba395c9`) | 0.947 | 0.9995 | 9.31, 9.97, 9.01, 8.71 | 2.71 |
| **30% on naming, and 88% in all** | 0.944, 0.947, 0.945 | 0.9994, 0.9996, 0.9992 | 8.82, 9.11, 7.95, 8.59 | 2.69 |

² With parties after 64 introductions as well.

Only proven callers within their range's share count as naming, so neither a forged flood nor one range can push
viewers onto their neighbours' word. `club` (three seeds, and one with tabs), `homes`, `hostile`, `rehearsal` and
`blackout-300` give the same figures as before.

**What is left.** In scenario 20 the slowest joins still take 27 to 30 s. With a separate tracker, even the old code has
`served` 0.994 and 7.8 s, so that remains the cure.
