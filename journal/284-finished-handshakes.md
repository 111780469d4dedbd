# 284. A flood of finished handshakes

**How it showed.** At a cap of 2.5 Mbit/s, 32 prefixes that only connected and reset left viewers 0 to 87% of the stream.

**The cause.** A finished handshake was charged to the stream after the kernel had answered it. Only a prefix that alone used a quarter of the strangers' budget was blocked, and the flood filter counted only handshakes that were never finished.

**The fix.** When handshakes have taken over 30% of the strangers' budget, and strangers are in debt, they count as a flood's replies for the next ten seconds. [The filter](71-the-kernels-share-of-the-cap.md) then finds their groups, and holds them to that share.
A caller that is served costs at least five times its handshake, so an honest storm meets the budget before it meets this limit.

In one run of each, side by side, 4,946 handshakes a second were answered before and viewers played nothing. Afterwards 457 were, and viewers played 100%.

**What it cost.** Prefixes are filtered in 32 groups, so such a flood also slows honest callers in its groups. From 32 prefixes that is about two thirds of all callers.

**Tests.** `handshakes_from_many_prefixes_are_held_to_the_strangers_budget`, and the one in `tcp/handshakes.rs`. `audit/cases/security/finished_handshakes_starve_the_stream.py` shows it with the real program.
