# 2601. A backlog passed for new after a reconnection

Listed as known issue 7. An encoder that returned after 14 s with its backlog had 604 pictures played over 8 s old.

**Cause.** Each connection began a new clock.

**Fix.** Timestamps that go on from the last connection's keep its clock, if that makes them 3 s late or more. None of those pictures is then played. An encoder whose clock stood still while it was away looks the same at first, but then keeps level, so [the rule for UDP](1793-a-udp-source-that-was-paused.md) excuses it, once.

**Tests.** `an_encoder_that_connects_again_with_its_backlog_is_dated_as_before_unless_it_keeps_level` and `reconnected_backlog_plays_as_live.py`.

**Cost.** Such an encoder was played again after 4 s, and not at once.

**What cannot be fixed.** A backlog under new timestamps, or one that is sent at exactly real time, is the same bytes at the same times as a healthy encoder's return.
