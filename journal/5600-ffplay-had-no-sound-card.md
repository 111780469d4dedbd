# 5600. ffplay had no sound card

**The problem.** `launched_players_win_back_the_delay_of_a_stall` failed on busy machines, and passed alone. In both logs of that, mpv and VLC came back to 1.1 to 1.7 s, while ffplay stayed 7.4 s behind.

**The first guess** was that apps now wake every 16 ms. But nothing that [catches a player up](75-players-that-catch-up.md) had changed, and the program of `2891cc3b` fails alike.

**The cause** was the rig. ffplay follows its sound, and had SDL's dummy driver, which has no clock: it sleeps for 46 ms after each buffer, so every late wake is lost for good.
With no Swarmcast at all, on a busy machine, ffplay played 25.3 s of a file in 27.7 s. It was losing delay as fast as its skips won it back.

| Option | Judgement |
|---|---|
| `-sync ext`, so that ffplay follows the wall clock | Not tried. That clock runs on through a stall, after which every frame would be late |
| Read ffplay's position or queues from its status line | Not built. It would also cover a real ffplay that loses time. But what it has in hand includes what its decoder's threads and late sound need, so skipping that away would starve it again and again |
| **A sound card with a clock:** SDL writes to a pipe of 0.17 s, which is emptied at 48 kHz | The test's limits are unchanged. What the card lacks is silence, so it makes up no stall |

**A second cause.** The test's clip takes 11 s of processor to make, and the rig gave that up after 90 s, as it does any process. It now waits.

## What is left

- A player's level is still worked out, and not asked for. Time that a player loses by itself, as by being paused, is not won back.
- The viewer needs about 65 s to come down from a 4 s stall to 1.5 s, and the test allows 90. A second stall, of the whole machine, can use that up.
