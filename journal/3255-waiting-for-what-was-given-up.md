# 3255. Waiting for what was given up

**Found by** [journal 1062](1062-no-skip-after-a-silent-edge.md#what-is-left): after a stall of the encoder, viewers behind nginx once stood still for 10 s.

**Cause.** As guessed there. A viewer whose next generation cannot come in time jumps to a later keyframe. Playout was not told, and held that keyframe until it was almost too old.

**Fix.** A viewer that has had no parent for the length of the delay bound skips to that keyframe as soon as it has come. One with parents still waits, since they may fill the gap.

**Test.** `viewers_do_not_wait_for_what_they_gave_up_in_an_outage_of_the_edge`. After a stall of 4 s in which the edge falls silent for 7.4 s, the picture stands still for 7.0 s, where it was 11.6 s. We did not repeat the thirty runs behind nginx.

`make paired` showed no change in the three sets that lose an edge, or a tracker and the origin, with three seeds each. It ran 3255 and 3256 together. The whole of it was not run.

**Undone.** With it, a viewer of 10 Mbit/s by HTTP at 1% loss was served 0.83 in place of 0.915, on one seed of eight and on each of four draws, which fails `a_viewer_on_http_makes_at_most_two_requests_a_second_at_any_bitrate`. Our guess is that it skipped video whose fetches were still under way. The next try should wait for those.
