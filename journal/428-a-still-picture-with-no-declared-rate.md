# 428. A still picture, with no declared rate

**How it showed.** This is [entry 400](400-one-price.md)'s scenario with nothing declared. A crowd fills the edge while the picture takes 1,000 kbit/s, and then the rate doubles.
The six simulated viewers who had come first played 86 to 91% (6 seeds).

**The cause.** The newest leases are [revoked](403-a-lowered-cap.md) only once the minute's mean has outgrown them, and only as many as that mean calls for. It takes minutes to follow such a step.

**The wrong guess.** A still picture has keyframe intervals of one size, so it [passes for a constant rate](290-a-constant-rate-needs-no-reserve.md) and gets no reserve. But that is not the cause here:
with the reserve, the six played 88% for 87% (one seed). It is at most 80%, and is gone after a minute.

**The fix.** With no declared rate, a passage of about 5 s at over 1.4 times the measured rate sets the price of leases at once. That lasts until the rate falls back or the mean catches up.
On 8 seeds the six now play 94%, 95%, 95%, and over 99% on the other five.

**The cost.** The newest are queued sooner, also if the passage turns out to be short. A stream that swings as football does was served exactly as before (8 seeds, with a first form of the fix that kept the price for longer).

**What is left.** The three seeds. Probably those who stay cannot be given more until what the revoked leases allowed has left the edge's ten-second windows. We did not trace it.

A swarm has no such remedy, and there the reserve did help, if the crowd came in the first minute. In `rate_rises_in_a_full_swarm.toml`, earlier viewers play 85 to 90% on 6 seeds.
Before entry 290 they played 88 to 97%, so they missed promise 3 either way. Declare the rate with `--bitrate`.

**Tests.** `leases_follow_an_undeclared_rate_that_doubles_within_seconds_and_while_that_lasts`, and `swarm/scenarios/undeclared_still_picture_cheapens_leases.toml` in `audit/cases`, which is a known issue.
