# 1788. A packet that came twice garbled its picture

Found by the second outside check of 0.5.0. The garbled pictures were signed and exported.

**Cause.** A repeated continuity counter was allowed, but the payload was used again.

**Fix.** A packet of a frame is dropped if its counter is not the next, and its payload is what that counter last had. That covers a doubled datagram too. Filler has the next counter, and is kept.

**Test.** `a_packet_or_a_datagram_that_comes_twice_is_read_once_and_filler_is_kept`, and `doubled_packet_garbles_the_picture.py`.

**Cost.** A hash of each packet. A copy that comes 15 or more packets of its stream later still counts as damage.
