# 313. A step down that played and then stalled

**How it showed.** A viewer stepped down to a rendition that had stopped a moment before. The switch neither finished nor failed.
The viewer forwarded 2 lanes where it had forwarded 20, and ignored any later choice of quality.

**The cause.** A step down is spared its timeout while the lower rendition plays, and only a skip ended that. A rendition with no new manifests skips nothing.

**The fix.** It counts as playing only if it has played in the last 8 s. That costs nothing that we know of.

**Test.** `a_step_down_that_plays_and_then_stalls_is_given_up`, in `hostile`.
