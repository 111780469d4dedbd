# 586. Stalled downloads did not fit a lowered cap

**How it showed.** Callers had left downloads of the page unacknowledged, and the cap was lowered on air from 100 to 10 Mbit/s. Every picture stopped for 5 s.

**The cause.** The origin keeps room in each second for the kernel to send all unacknowledged bytes again. What the old cap had let callers hold was more than the whole of the new one,
so nothing was left for the stream until the kernel gave those connections up.

**The fix.** For 0.6 s after the cap is lowered, connections that have held bytes for a quarter of a second are reset, until the rest fit the new cap's window.

**The cost.** An honest download that is stalled just then is reset too, and has to be made again.

**The tests** are `stalled_downloads_that_do_not_fit_a_lowered_cap_are_reset`, in `crates/node/src/tcp/tests.rs`, and `audit/cases/storage/lowered_cap_silences_origin.py`.
