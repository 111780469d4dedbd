# 920. A newcomer asks again when the true cookie comes

**How it showed,** on simulated time. Someone who heard a newcomer's first request forged a verdict, and the newcomer [waited for up to a minute](809-forged-verdicts-with-several-trackers.md).

**The cause.** A request with no good cookie draws only a cookie. The newcomer repeated such a request only if it had heard no verdict, and the forgery counted as one.

**The fix.** A viewer that has yet to play asks again whenever the server that it last asked gives it a new cookie, whatever verdict has come. So one of its requests carries the true cookie, and draws the true verdict.

**The wrong guess.** We first asked again only at a server's first cookie. A listener then had only to forge a cookie ahead of its verdict, as the second test below shows.

**What it cost.** A viewer that has yet to play may make one more request when a server restarts. Nothing changes on the wire.
It altered the draws of the soak of bursts, which now passes and has lost its mark. The bug that the soak showed is not fixed.

**What is left.** A free stream's replies still have no MAC. So a listener can have "full" shown for a moment, and can keep a newcomer waiting if the true answer is lost, or is itself a refusal. It can also forge a verdict after each true one, though in a simulated swarm of 17 that cost neither a newcomer nor a playing viewer any picture.

**Tests.** `a_listener_cannot_put_a_newcomer_off_in_a_separate_trackers_name`, whose attack is unchanged, and `nor_with_any_verdict_and_a_false_cookie_ahead_of_it`, in `hostile`.
