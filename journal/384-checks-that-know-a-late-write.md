# Checks that know a late write

`swarmcast watch --events` now says [`late`](378-a-write-that-is-cut-off.md) of a write that ended beyond the limit. Its bytes are in the output, but the audit and the check of the promises took it for a skip.
They would have cut the rest of the output in the wrong places, and reported wrong bytes in place of old ones.

Both now take it for a play, and for a breach of promise 2. There is one exception. A viewer that the rig stops just after a timely write also says `late`, since it cannot tell. That write is judged by when the rig read it, like every other.

Two more faults of the check came to light.

- `late_play` and `stopped_viewer_plays_late.py` would have passed if their viewers had never been stopped. They now look, and give no verdict if so. In one run, all three of `late_play`'s were stopped, and none played anything old.
- On seed 8, `late_play` forged its late play in the record of a viewer that the check of age leaves out, and so called that check blind. It now picks another.
