# 3885. A stale standby gave old HLS as live

**Found by** the tenth outside check. With `--rewind`, a standby that woke from a pause of 36 s started players on video that was 45 s old. One that was cut off from the origin, with no input of its own, gave newcomers three old segments and then nothing, behind our nginx too. [3721](3721-hls-after-a-death-in-a-break.md) caused it, so release 0.5.0 does not have it.

**The cause.** The standby took the origin for dead if its heartbeats had stopped when its answers did. That is just as true of a pause or a cut.

**The fix.** Silence alone no longer counts. Beyond the 15 s in which it expects a takeover, the standby serves its copy only while all of these hold:

- The origin's last heartbeats said that it had no input, and none arrive now.
- The standby hears separate trackers, and none of those hears the origin.
- Its port has refused a connection in the last 1.8 s, as it does when the machine is up and no origin runs there.
- The refusals have gone on since its last answer with no gap of 15 s, so it cannot have broadcast much unseen.

Otherwise players are referred to the origin, as in 0.5.0. The first players in the three faults started 7 to 9 s behind, and 7 to 8 s in the control.

**Tried first:** the same without the trackers' word, so as to cover sites that have none. A firewall that reset the standby's calls from a break on then passed for a death, and a player got video that was 49 s old.

**Not tried.** Our nginx could ask for the copy only on its last try, but it never asks the link's standby twice.

**The tests** are those in `gateway/hls/contact.rs`, `core/stale_standby_gives_old_hls_as_live.py` and `core/rejected_standby_gives_old_hls_as_live.py`. The case of 3721 still passes.

**Cost.** Part of 3721 is open again. If the origin's whole machine fails in a break, HLS is down from 15 s later until video comes again (`core/machine_lost_in_a_break_leaves_hls_down.py`).
A second check showed the same if the standby is paused for 17 s after the origin's death, by the fourth condition (`core/paused_standby_leaves_hls_down_in_a_break.py`). Both stay, since old video as live is worse.
By reading, the same holds for any death in a break on a site with no separate tracker, or where a proxy answers for the dead origin, or if the origin dies while it has input and the standby has none.
One mistake remains possible, by reading: a firewall begins in a break to reset the standby's calls, it also parts the origin from every tracker, and only the origin's feed resumes.
