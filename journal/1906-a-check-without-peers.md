# 1906: `check` showed a private viewer to others

**Found by** the outside check of 0.5.0, the end of its operator report.

`watch --peers none` advised `swarmcast check`, which watches for a moment as any viewer does, and so sent 206 packets to other viewers.
That trial is what a broadcaster wants, so it stays the default. `check --no-peers` calls only servers, and is what such a viewer is now advised.

**Test.** `private_check_calls_other_viewers.py`.
