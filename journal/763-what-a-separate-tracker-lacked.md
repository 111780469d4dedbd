# 763. What a separate tracker lacked

We found both of these by reading the code.

**It kept a smaller reserve than the origin.** Its yes is final, and it kept room for 30% over the price. The origin keeps up to 80% [for a rate that nobody declared](402-an-undeclared-rate.md), and more during a scene that is busier than that.
So a separate tracker could fill a swarm that the origin was keeping room in, or let back in those who had just been shed.

A separate tracker already asks for the origin's signed time every second. That now states the reserve whenever it is over 30%, and the tracker keeps the larger.
One that cannot reach the origin by UDP keeps 30%, or the last that it heard. So do the lab's simulated trackers, which do not ask.
The cost is 3 bytes in such a signed time, and that fewer get in through a separate tracker meanwhile.
The test is `a_separate_tracker_keeps_the_origins_reserve_for_a_rate_that_is_not_yet_known`.

**With a relay, it shed viewers.** A separate tracker cannot count the origin's upload, so it must not judge a shortage. It knew that it was separate only by having no upload of its own, and a relay gave it some.
After 8 s of lagging it then told viewers to go whom the origin could carry. It now goes by whether it has an origin.
The test is `a_separate_tracker_sheds_nobody_though_it_knows_of_a_relay`.
