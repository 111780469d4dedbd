# 1716. A restarted UDP encoder lost its start

Found by the second outside check of 0.5.0. One that came back on a new port within 0.5 s lost its first group of pictures, live and in the recording.

**Cause.** Other senders' datagrams were thrown away until the last had been silent for that long.

**Fix.** Those that come after its last are kept, and the sender that takes over begins with its own.

**Test.** `a_sender_that_takes_over_loses_nothing_that_it_sent_after_the_last_ones_end`, and `restarted_udp_encoder_loses_its_start.py`.

**Cost.** Up to 8 MB of memory.
