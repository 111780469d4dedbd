# 644. A separate tracker stayed free

**How it showed,** on simulated time. After the origin had been restarted with `--require-tickets`, a separate tracker went on giving viewers' addresses to anyone.

**The cause.** It knew the terms only from the link that it was started with.

**The fix.** It asks each origin for the signed time once a second, which says whether the stream is paid for. It asks for passes at once if either does, and stops when all answers have said otherwise for 5 s.
It logs the change, and `/status` follows it.

It could have learned this from a viewer's pass instead. But a pass says only what the terms once were, so an old one could have closed a free stream's tracker.

**What it cost.** One small request a second from each tracker to each origin, and a lookup of their names every 10 s.

**What is left.** Addresses are given out for about a second after the restart. A tracker that cannot reach an origin keeps the terms that it has, and `check` fails it if those are wrong.

**Tests.** `a_separate_tracker_names_nobody_to_a_stranger_once_tickets_are_required` and the one after it, in `hostile`, and `a_running_tracker_follows_the_origin_when_tickets_are_turned_on_and_off`.
