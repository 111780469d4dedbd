# 291. A few prefixes could have everyone silenced

**How it showed.** Eight prefixes sent one stray segment on each of 2,600 WebSockets, again and again. Honest browsers took 2.6 s to join, and one of six failed.

**The cause.** [The limit on everyone's replies](280-replies-are-limited-by-group.md) is one and a half times that on one prefix. So prefixes that each kept to their own limit passed it together,
and were silenced for no longer than the honest. The same went for lease holders, with whom the edge was grouped. An encoder that came back by RTMP was a stranger until it had shown the key.

**The fix.** When everyone is silenced, each prefix stays so until what it drew in the last second is paid off, at 0.25% of the cap. For a browser that is less than everyone's silence.
The edge, and a prefix from which an encoder has proved the key, are silenced only for their own replies.

This is the share of 30 s for which an honest prefix was silenced, in a unit test:

| Prefixes | Steady, before | After | In pulses, before | After |
|---|---|---|---|---|
| 2 | 19% | 1% | | |
| 4 | 62% | 3% | 100% | 5% |
| 8 | 81% | 7% | 100% | 15% |

In two runs of the attack afterwards, browsers joined in 0.6 s, and the slowest in 1.3 and 1.7 s. With the real program we did not manage to keep an encoder out, even before the fix.

**What it cost.** A busy honest prefix is silenced for longer than a quiet one when everyone is: a second for every 50 replies a second, at a cap of 12 Mbit/s.

**What is left.** The harm still grows with the attacker's prefixes. By arithmetic, about 50 can keep strangers silenced most of the time, as they can fill the port. In one run with 200, all seven browsers still joined within 2.6 s.

**Tests.** `a_few_prefixes_that_each_keep_to_their_limit_silence_others_only_now_and_then`, `no_flood_from_other_prefixes_has_the_edge_or_a_returning_encoder_muted`, and `strays_from_eight_prefixes` in the audit.
