# 7201. A resend is known by its bytes

**Found by** the outside check of 0.7.0: connectors 8, reports 4, and H.265 in the log of reports.

**How it showed.** After a restart behind `send`, the export had 3 to 7 s twice, if the codec needed ffmpeg or the timestamps had ever jumped.

**Cause.** Each session was read by itself, and repeated groups were then matched by their timestamps. But each reading closes its own jumps, and each ffmpeg begins its own clock.

| Option | Judgement |
|---|---|
| Carry the encoder's own timestamp through every reader | Not built. ffmpeg does not say what it made each part from, and two of them put sound on different sides of a keyframe. |
| Save each session's offset in the feed | Not built. It changes the format, and does nothing for folders of 0.7. |
| **Seek the later session's first bytes at the end of the earlier one** | Chosen. `send` repeats the feed byte for byte, so the two become one session before anything reads them. |

Of several matches, as in a loop, the latest is taken. A match needs 128 different values, since padding is alike everywhere. Where none is found, as after damage, groups are still matched by timestamps.

**Cost.** A reader of such a folder holds the last 35 s of the feed, and up to as much of the next session.

**Tests.** `splices.rs`, `drawn_exports.rs` and `export_repeats_what_send_sent_again.py`.
