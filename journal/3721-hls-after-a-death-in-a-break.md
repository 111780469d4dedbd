# 3721. HLS was down after the origin died in a break

**Found by** the ninth outside check. From 15 s after the death until video came again, buyers got 502, though the standby had the whole window.

**The cause.** The standby served its copy only for the 15 s in which it expected a takeover, and then referred players to the origin again. With no input, no takeover comes.

**The fix.** With `--rewind`, it goes on serving the copy if the origin's heartbeats stopped when its answers did. That needed [3720](3720-a-ticket-at-the-standby.md) first.

**The test** is `core/origin_lost_in_a_break_leaves_hls_down.py`.

**Cost.** A standby that was paused, or cut off from a living origin, gave players its old window as live. [3885](3885-a-stale-standby-gave-old-hls-as-live.md) replaced the rule.
