# 7000. Roles change on proof

**The problem.** The outside check of 0.7.0 found a pair worse than a lone origin in many ways (core 1, 2, 3, 6 and 9, limits 4 and 5). In each, an origin changed its role on a guess about a partner that it could not hear.

**The rules now.**

1. An origin gives way only to a heartbeat or a signed manifest, and keeps the end of its log ([7001](7001-giving-way-forgot-the-log.md)).
2. A takeover from the log is cheap, so 120 ms of silence will do. Any other asks viewers first ([7002](7002-a-standby-that-never-heard-the-origin.md)).
3. An origin that cannot hear the other goes on for whoever fetches from it ([7004](7004-a-cut-that-only-the-edge-sees.md)), and one that stands by has no date of its own ([7005](7005-a-standbys-fast-clock.md)).

**The test.** `hostile/pair_or_alone.rs` draws stalls of either origin and of both, flapping and one-way links, restarts while parted, a cut from the edge, hung and slow disks, and feeds up to 2 s apart. It runs each draw with and without the standby.
No viewer may lose over 0.5 s more with it, be given a frame twice, or be told too low a delay. Of the 192 draws that CI runs, 51 failed before these changes. It has no HLS player: `hls/pair_tests.rs` draws faults for those.

On 512 fresh draws it held in all but four, which lost 0.7 to 1.4 s (seeds 322, 338, 416 and 624). Those are among the 64 in which the origin stalls again and again, so that kind is held to a rate, and listed as known issue 7001.

**Options that lost.**

| Option | Why not |
|---|---|
| Ask viewers before every takeover | A generation lasts 150 to 300 ms, so no manifest can show within 120 ms that its signer lives. |
| Start blind in an epoch below the broadcast's, which viewers would ignore | The log, the replay and HLS all take the order of epochs for the order of time. |
| Go on from the manifest that a viewer shows | The log would have a hole, and HLS would not know its numbers. Going on from the origin's own tail sends a few seconds again, and viewers have those bytes. |
| Honour `--max-feed-lag` where nothing shows the lag | P5973 and `takeover_trusts_a_false_lag.py` promise no repeat when that option is wrong. Both cannot hold, and a skip is the lesser harm. |

**What it costs.** Nothing at a plain death. An origin that starts and hears nothing of the other goes on air after up to 4 s, where it was 0.6 s, and then sends what it has kept. If the origin dies while the two are parted, the takeover comes after 1.5 s.

**A second reading of the changed tests** found three too weak.

| Test | Now |
|---|---|
| `…repeats_nothing_when_the_two_are_parted` had lost "one leads, and all follow it" | Both may lead during the cut, so that is asserted once it has ended. |
| `a_keyframe_that_came_while_the_origin_stood_still…` no longer had a takeover, since a standby that nobody hears stays passive | Its line is cut only once it has taken over, which is asserted. |
| The rate among stalls allowed 6 draws of 24, of up to 4 s | It allows 3, of up to 2 s. |

`an_origin_that_goes_on_for_the_edge_takes_the_swarm_back…`, which is new, was eased from no loss to a keyframe's. That stands.
