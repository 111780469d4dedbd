# 7321. `send` gave up on a server that was starting

**Found by** a tester's check of [7306](7306-why-an-encoder-is-dropped.md). With 40 matches, `send` exited in 6 runs of 6 if it had started before `serve`. After an outage of 33 s, it hung up on its encoder in 3 of 6. The key was right, and release 0.7.0 lost none of the 12.

**The cause.** `serve` listens before it has read its matches, or caught up with its partner, and called every key wrong until then. That did no harm while `send` tried again for ever. Since 7306 it takes a wrong key as final.

**The fix.** Until `serve` is ready, it answers a key that it does not know with "the server is starting", and the remedy to call again. As `send` starts, it too stops only for a refusal that will last.

**What stays.** The `serve` of 0.7 still gives the wrong answer, so upgrade servers before `send`.

**Tests.** `a_server_that_does_not_know_its_keys_yet_is_called_again`, and `send_gives_up_on_a_server_that_is_starting.py`.
