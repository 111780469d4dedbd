# 316. A tracker showed a viewer's pass to the origin

**How it showed.** A separate tracker asked the origin for a cookie for its own address, and handed that to a paying viewer, who signed it.
With the result it took a lease, and fetched 1.35 MB of a paid stream.

**The cause.** The proof of a pass covered only the cookie, and a viewer cannot tell whose cookie it has been given.

**The fix.** A viewer signs other words for a separate tracker than for an origin, and an origin accepts only its own.

**What it costs.** A separate tracker of 0.3 refuses the passes of newer viewers, who then ask the origin. Upgrade it with the origin.

**What is left.** A tracker can still show the proof to another separate tracker, which gives it addresses and no video. Someone who can forge the origin's own replies
to a viewer can still have a cookie signed. Viewers of 0.3 can be used as before.

**Test.** `a_separate_tracker_cannot_show_a_viewers_pass_to_the_origin`, in `hostile`.
