# 3210. A line is judged by its first packets: a fix that we undid

**Found by** our own simulation (journal 1324). A browser with 55 Mbit/s took its line for too slow half a second after its first parent spoke, and stayed out for 10 s. A newcomer may fall only 0.1 s behind, so two bad samples are enough.

**What we tried.** No line was given up before it had been sampled for a second: see the commit "Sample a newcomer's line for a second before giving it up". The marked test and the simulated suite passed.

**Why it is undone.** In `thin_lines_start_and_then_skip.toml`, over four paired seeds, video on time fell by 0.016 and stalls rose by 0.013. That is within the seeds' scatter, and the build had other changes too. But eleven other sets did not move at all, and this one is about newcomers on thin lines. The fault was seen once among 5,500 browsers, and we did not find that browser again to measure any gain.

A shorter first wait for a line that was judged so early is the next thing to try.
