# 1797. SRT failed on a server's second address

Found by the outside check of 0.5.0, reports 12. The encoder failed three tries of three.

**Cause.** The kernel chose the replies' source address.

**Fix.** SRT uses the same kind of socket as the swarm, which answers from the address that was called.

**Test.** `a_port_on_every_address_answers_from_the_one_that_was_called`, and `srt_fails_on_a_second_address.py`.

**Cost.** None is known.
