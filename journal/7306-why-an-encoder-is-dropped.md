# 7306. `send` took every hang-up for a broken link

**Found by** the outside check of 0.7.0: connectors 10, reports 9 and operator 9.

- After `--drop-late-encoder` had hung up, `send` sent the backlog again, so each hang-up added lag.
- It called for ever with a codec that the origin refused, and the encoder saw no fault.
- So it did with a wrong key or certificate, if the origin had started after it. A tester's check of d443cf2e found that.
- The key of a match that had been ended was called wrong.
- What it sent again after a restart raised `input_lag`, which says to restart the encoder. A backup that yielded was said to have gone.

**The cause.** An origin could only close the connection.

**The fix.** It gives a reason in RTMP's `onStatus`, with one of three remedies: stop, retry, or skip to the next keyframe. A reset can overtake that message, so it is also kept for a minute under the feed's name, and answers the next offer.
If every origin says stop, `send` hangs up on its encoder with the reason. A bad key or certificate counts as that once the 30 s that it keeps have run out, and stops `send` if it was never good. A feed that had waited for us has 3 s to catch up before its lag is warned of.

**The cost.** The protocol has three new codes. The `send` of 0.7 takes any of them for a wrong key, and tries again.

**Tests.** `an_origins_reason_for_refusing_reaches_the_encoder`, `the_encoder_of_a_match_that_has_been_ended_is_told_so_even_after_a_restart`, `late_send_is_hung_up_on_in_vain.py`, `send_hides_why_an_origin_drops_its_feed.py`, `send_goes_on_after_a_refusal.py` and `restart_behind_send_blames_the_encoder.py`.
