# 323. What a frozen viewer holds

**How it showed,** on simulated time. A viewer's machine stood still for 10 s, with its clock. On waking, the viewer played the 8 generations that it held, over 8 s late.
[Journal 312](312-a-clock-that-stood-still.md) stops that at the first new manifest, but the viewer's parents had dropped it, and none came.

**The fix.** A hypervisor's tools may set the wall clock right as the machine wakes, and that is evidence too. The page went by it already, and now apps and relays do.
If the wall clock gains over 250 ms on the monotonic one in a turn, the viewer forgets the origin's time, and plays nothing until it has asked again.
That also ends the error from a pause too short to put any manifest in the future, which could last ten minutes.

**What it costs.** When a wall clock is set forward for any other reason, play waits for one round trip to the origin.
We set a real viewer's forward by an hour, on a local link. It skipped nothing, and its longest gap was the usual 0.16 s.

**What cannot be fixed.** Take two runs. In one, the next packet is 100 ms away. In the other, the machine has just stood still for 10 s with all of its clocks.
Until that packet comes, the program sees the same in both, so it plays in both or in neither. A viewer could play only as fresh manifests arrive, but would then have
no buffer to go on with through a loss or a pause of the origin. And the machine could still stop between that check and the write.

So a viewer whose wall clock stands still too, or is set right only later, plays what it holds late. The same goes for what an origin made just before such a pause.

**Tests.** `a_viewer_whose_wall_clock_shows_that_it_stood_still_plays_nothing_late`, in `hostile`, and `the_role_is_told_once_when_the_wall_clock_jumps_ahead`.
`a_viewer_whose_clocks_all_stood_still_plays_nothing_late` is marked as a known issue. We have not paused a real virtual machine.
