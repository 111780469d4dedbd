# 1823. A dead rendition ended the replay

**Found by** the outside check of 0.5.0, hls 7. Leases gave 14 s of 40.

**The cause.** One rendition was chosen for a whole run.

**The fix.** [The storyline](1820-one-storyline.md) chooses for each group.

**Tests.** The model in `storyline_tests.rs`, `replay_ends_where_one_rendition_stopped.py`.
