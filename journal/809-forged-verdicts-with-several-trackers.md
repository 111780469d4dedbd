# 809. A forged verdict still keeps a newcomer waiting

**How it showed,** on simulated time. We varied the attack of [journal 805](805-a-forged-refusal-of-a-path.md): seven verdicts, with no, one or two separate trackers, forged before or after the true reply, on free and paid streams.
In 14 runs of 84 the newcomer had no picture after 12 s. All 14 were of free streams, and all but one had a separate tracker. A forged "admitted" does it as well as a refusal.

**The cause.** Every verdict says when to ask again, and a newcomer obeys, for up to a minute. Its first request fetches only a cookie, and after a forged verdict it does not repeat that request. So no true verdict ever comes.

**What we tried.**

| Change | Runs with no picture |
|---|---|
| None | 14 of 84 |
| Ask again at any new cookie that comes within a second of a request | 0 |
| Ask again only at the first cookie of the server that was last asked | 0 |
| Never wait for more than 3 s | 0 |

The first turned `an_origin_whose_uplink_cannot_carry_the_stream_is_replaced` red. The third would take away a tracker's only way to slow a crowd. The second passed all of `hostile`, and [the fix](920-asking-again-at-a-true-cookie.md) grew out of it.
None stops a listener from undoing each true verdict as it comes. That needs a MAC.

**Test.** `a_listener_cannot_put_a_newcomer_off_in_a_separate_trackers_name`, in `hostile`.
