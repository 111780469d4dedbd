# 262. Ready means that video moves

**How it showed.** With its disk hung, an origin answered 200 at `/readyz` and gave no warning for 36 s. Two relays answered 200 a minute after the origin had died, and one that joined after the first rendition had stopped never did. A standby answered 200, where the guide said that only a live origin does.

**The cause.** A disk was slow only once 256 generations waited for it. A relay was ready if it had a parent in the first rendition, and relays can be each other's.

**The fix.** A disk is slow once any generation has waited 3 s. A relay is ready if it has received video in any rendition in the last 7 s. An origin that stands by answers 503 with `standing by`, and its metric `ready` stays 1.

**What it cost.** Whoever probed a standby at `/readyz` must use that metric, or `check`.

**Tests.** In `readiness.rs`: `a_hung_disk_is_soon_warned_of_and_nothing_goes_out_as_hls_meanwhile` and `relays_that_have_only_each_other_are_not_ready`.
Also `audit/cases/promises/hung_disk_looks_ready.py` and `audit/cases/operations/relay_is_ready_without_a_stream.py`.
