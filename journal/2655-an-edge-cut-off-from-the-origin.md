# 2655. An edge that could reach only the standby had no HLS

**Found by** the outside check of 0.5.0, in its report on the core. None of six players played again.

**The cause.** The standby answered 404, and the origin that broadcast saw nothing wrong.

| Design | Judgement |
|---|---|
| The standby takes over | Not built. Every viewer would pay for one edge, and two edges could pull both ways. |
| The standby answers from its copy | Not built. It holds no leases, and has no video of a rendition that nobody watches. |
| It forwards every request | Not built. With no fault, all HLS would then depend on both machines. |
| **It forwards for an edge that the other origin does not hear** | That origin names the edges that it has heard, with each copy of the index. Requests and answers are sealed. |

**The cost.** It takes two or three seconds to notice. An edge that calls the two origins from different addresses is always forwarded.

**Tests.** `only_an_edge_that_the_other_origin_does_not_hear_is_cut_off_and_only_until_it_does`, `edge_cut_from_the_origin_leaves_hls_dark.py`.
