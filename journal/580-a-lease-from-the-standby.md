# 580. A viewer heard of a takeover, and then waited

**How it showed.** The simulated test of viewers who have only the edge missed on 6 seeds of 300, so any change of the random draws could turn it red. In four of the six, browsers stood still for too long.

**The cause.** A viewer that was granted a lease by the standby gave up its old one, and its fetches with it. It then asked for a new lease only when a generation was *overdue*, which takes 2 s.
So it did nothing for up to 0.8 s. It also began to look for the standby only after 1.2 s with no object, though objects come twice a second.

**The fix.** It asks the new origin at once, and until that answers. And it looks for the standby after an object and a half, or 0.75 s at least.

| Over seeds 1 to 300 | Misses |
|---|---|
| Before | 6 |
| Looking sooner, and nothing else | 5 |
| Both | 1 |

Over the first 60 seeds, apps with no UDP stood still for 1.2% of the time, where it had been 3.0%.

**The cost.** A viewer on a lease asks the standby after a hiccup of about 0.8 s, where it took 1.2 s. For a browser that can be a TLS handshake.

**What is left.** These viewers still lose the object that was being made, or was on its way to the edge, when the origin died. Only that origin had it whole, and the standby signs and cuts the same video differently.
To save it, objects would have to be served while they are being made, through any cache, or the standby would have to be sent a copy of the stream. We have built neither.

**The test** is `a_viewer_with_no_peers_asks_the_standby_for_a_lease_as_soon_as_it_hears_of_the_takeover`, in `crates/proto/tests/hostile/no_peers.rs`.
