# 1580. Every case, before release 0.5

The cases had not been run whole since 0.4. All 213 outside `security/` were run on `a9a36b9c`, with dev builds, six scripts at a time. That took 34 minutes, at a load of up to 270 on 32 cores.

| Outcome | Cases | Which |
|---|---|---|
| As expected | 202 | 186 kept, and 16 known |
| Fixed in the product | 2 | [A gap after the opening](1581-a-gap-after-the-opening.md); [Chromium's HLS player](1582-one-segment-withheld.md) |
| Repaired | 3 | See below. |
| A starved machine | 3 | See below. |
| Run from the wrong place | 2 | They mount their own `/dev/shm`, and the program was there. |
| Unmarked | 0 | |
| **Still unexpected** | 1 | `operations/hls_players_keep_to_the_budget.py` |
| Not run | 0 | But the eight draws of `a_simulated_test_sits_on_its_limit.sh` were run without the script. Four missed, which is exactly its floor. |

The eleven were run again on `1729c83a`, and ten were as expected. In the other, with two trackers, only three addresses played on a ticket that allows five, and 18 players got in where a lone origin took 24.
That is not traced. On `a9a36b9c` the same case had failed another check.

**The recording** was whole on both commits. Two hours at 6 Mbit/s exported 180,000 pictures and 337,680 frames of sound, as they were sent. The match with three kills exported 7,500 pictures of 7,500, and its browsers never stood still between the faults.

## Repairs

| Case | What was wrong | Now |
|---|---|---|
| `swarm/crowd_and_control.py` | It stopped at a scenario that has nobody but the crowd. | That one is left out. Two others soften on purpose, so it would still show harm if its bug were gone. |
| `browser/still_in_picture_in_picture_grows_old.mjs` | It wanted a window with no twin, which [is now closed](1042-no-window-without-a-twin.md). | A closed window passes that half. One that stays open is judged as before. |
| The floor of `swarm/crowd_lowers_the_rendition.py` | It asked for 0.95 on each seed. Release 0.4 has 0.949 and 0.935 on the first two, even with no crowd. | The crowd may cost 0.035, where 0.4's worst is 0.034, and no seed may be under 0.85. |

Over 24 seeds, quality beside that crowd is 0.974, and was 0.968 in 0.4. The crowd costs 0.007 in both.

## Starved

`strict_nat_skips_in_busy_scene.py` and `weak_crowd_harms_watchers.py` measure their own lag, and gave no verdict, though everyone played 100%.

`bad_matches_spare_the_others.py` skipped 80 generations at a load of 250. It passed 8 times of 8 at about 140. With the programs' share of the processor cut, it failed 8 times of 27, with waits of 3 to 24 s.
In the one log that we read, every match's input was late at once. So matches are not kept apart on a server that is short of processor time. The first failure left no log, and the case now prints one.

## Marks that stay

Eleven scenarios under `sometimes` passed on their own seeds, so each was tried on seeds 1 to 24. Six still missed. For three more, 0.4 misses none of seeds 1 to 12 either, so passing shows no cure. The other two were not compared with 0.4.
