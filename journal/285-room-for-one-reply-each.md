# 285. Room for one reply on each connection

**How it showed.** One old segment on each of 4,800 connections put a second of a busy origin at up to 114% of its cap. So could the resets that the kernel sends on every connection when the origin exits.

**The cause.** The kernel can send on all open connections at once. That was paid for afterwards, or, at an exit, never.

**The fix.** Each second keeps room for one bare segment on each open connection: 52 bytes, or 72 by IPv6. Closing connections slowly would have served only a clean stop, and not a crash.
The room comes out of the strangers' budget, but leaves them at least half of it. It is at most 20% of the cap, or idle connections could starve a small origin.

In one run of each afterwards, the burst left the fullest second at 96.9% of the cap, and an exit with 1,895 connections at 94.2%. Later bursts drew no replies, since [the prefix was silenced](280-replies-are-limited-by-group.md).

**What it cost.** 416 bit/s of the cap for each open connection, whether it is used or not. A thousand browsers on the tracker's panel take 0.4 Mbit/s, and a full port takes 17% of the cap.

**What is left.** A full port needs more than 20% by IPv6, or under a cap of 4.3 Mbit/s. So does a burst of several segments on each connection. [The kernel's limit](286-a-limit-in-the-kernel.md) covers those.

**Tests.** `room_is_kept_for_one_reply_on_every_open_connection`. `audit/cases/security/burst_from_a_full_port_exceeds_the_cap.py` and `audit/cases/storage/exit_resets_break_the_cap.py` show it with the real program.
