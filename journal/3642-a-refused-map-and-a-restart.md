# 3642. A refused `EXT-X-MAP` and a restart lost segments

**Found by** following a lead of an outside check. The map was refused until the origin was restarted at 7 s, and the export lacked the first 150 pictures.

**The cause.** A map was known by the first segment that had it in a run. The next run gave the same map another id, so the earlier segments never got it.

**The fix.** [A saved segment](3640-an-hls-input-is-saved.md) names its map by its path. A later one with that path supplies it, unless a discontinuity lies between. `export` holds up to 256 MiB while it waits.

**Tests.** `restarts_lose_listed_segments_of_hls_input.py`, `an_initialisation_section_that_comes_after_a_restart_serves_the_segments_before_it`.
