# 3000. The log was ahead of `/status`

**Found by** CI, where `it_passes_a_sound_broadcast…` failed on a fresh machine.

The test waits for the log to say `live`, and then runs `check`. That said "waiting for input". It passed 48 runs of 48 on a warm machine. With its clip withheld for 45 s, it failed 3 of 24.

**Cause.** The log's line took a snapshot of its own every 5 s, and `/status` one each second. Input normally begins at once in a test, far from either. But a fresh machine must first encode the clip, so there the input began at any moment, in every test that was then running.

**Fix.** The line is made from the snapshot that `/status` has just been given. And no test starts a process until the clip is there, so fresh and warm machines run the same tests.

**Test.** `once_its_log_says_that_an_origin_is_live_so_does_its_status` failed 2 runs of 2 before, and passed 2 of 2 after.
