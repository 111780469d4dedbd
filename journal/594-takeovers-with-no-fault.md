# 594. Two takeovers with no fault

**How it showed.** In one run of the audit, the standby took over from a healthy origin in `ailing` at 172 s, and in `browsers` at 209 s. An earlier run of `ailing` had done the same at 172 s.
Both were in a busy scene, with the origin sending 11 to 13 Mbit/s under a cap of 14.

**What the record shows.** Both origins sent their heartbeats on time, and the active one's did not grow, so it had not said that [it reached nobody](583-an-origin-that-reaches-nobody.md).
In `browsers` it went on signing for 0.5 s after the standby had begun.

**What we suspect.** A heartbeat counts only if it echoes a stamp that is under 0.6 s old. So a round trip that is longer than that looks like silence.
The audit's delay lines were late by up to 0.14 and 0.32 s in the two directions in `browsers`, and 0.18 and 0.22 s in `ailing`, but we do not know when. The origin may also have been slow to read its socket.

**The fix** is in [journal 740](740-a-queue-is-not-silence.md).
