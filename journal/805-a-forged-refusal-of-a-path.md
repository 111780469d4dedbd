# 805. A listener kept a newcomer from a free stream

**How it showed,** on simulated time. We varied what a listener forges. "The swarm is full" only flashed by, since the origin's own answer undid it. But "you have no path" left the newcomer with no picture.

**The cause.** A viewer that had been admitted, and had yet to play, obeyed that verdict by leaving. It then ignored the true answer, and waited for as long as the forgery said, up to a minute.

**The fix.** A tracker takes such a viewer's place back only if its NAT has proved worse than it said, or it lags. So a newcomer of which neither is true now ignores the verdict.

**What it cost.** A newcomer that one tracker has admitted also ignores another's late refusal of an earlier request.

**What is left.** A free stream's replies have no MAC, since its viewers share no key with the origin. So a listener can still have "full" shown for a moment, or for up to a minute if the true answer is lost, and can send away a newcomer whose NAT has just proved strict.
It could also [keep the true answer from being asked for](809-forged-verdicts-with-several-trackers.md), which has since been fixed. A key for every viewer would cost the origin a key exchange at every join, and is not built.

**Test.** `a_listeners_refusals_do_not_keep_a_newcomer_from_playing_a_free_stream`, in `hostile`.
