# 2360. Apps were not told that a broadcast had not begun, or was over

Found by the outside check of 0.5.0, serve 9 and operator 17.

Before kickoff a viewer is admitted, gets nothing, and calls itself underfed. That counted as a refusal by the server, so it forgot what `/status` had said, and blamed other viewers. It now goes on asking. The core still leaves when it is underfed: with no manifest it cannot tell an idle match from parents who send nothing.

Only named streams were asked about at all, so `watch` waited for ever at an origin that serves a replay. Now any link is, and `check` no longer blames UDP there. The cost is one request from each waiting app every 15 to 30 s. We first asked after 3 s, as for a named stream, and in the `trackers` run the origin then sent to 3 of 5 viewers that its tracker should spare it.

Tests: `serve/early_viewer_is_told_that_others_failed.py`, `operator/watch_waits_for_ever_on_a_replay.py`, and the one in `client/src/off_air.rs`.
