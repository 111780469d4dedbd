# 871. A browser's slow first second can cost its neighbour the picture

**How it showed.** Two browsers shared an origin that could send less than two streams, on a busy machine. In 2 runs of about 50, one dropped the other as a defaulter within 2 s of connecting.
It then had half of the stream, skipped over 140 generations, and gave up its place.

**The cause.** A parent that has delivered under a fifth of what it should after 1.2 s is taken for a pretender. It is reported to the tracker, and avoided for 20 s.
Here the parent was honest, but sent next to nothing for most of its first second. It had begun to send well when it was dropped, and there was nobody else.
[Journal 861](861-the-only-parent-was-let-go.md) mended the same fault for parents that are let go as poor, and left this rule alone.

**What we tried.** In `selection::defaulter`, a viewer with three parents or fewer, handshakes included, gave each link its `least_life`. That is 3 s for a browser's.
The test below then passed, as did the hostile tests and the browsers' tests of RTP and forwarding. But the simulated `so_are_thirty_tabs_on_two_continents` went red, in 2 draws of 3.
We did not find out whether its misses had risen or only its draws had changed, so the change is not in, and this is a known issue.

**Test.** `a_browser_that_is_one_of_very_few_parents_is_no_defaulter_for_a_slow_first_second`, which is marked as expected to fail.
