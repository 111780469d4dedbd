# The encoder, after a pause of the origin

**How it showed.** After the origin stood still for 15 s, an RTMP encoder hung for good, and nothing was played again. With a pipe, the broadcast went on, but viewers played video that was
up to 18.7 s old while they reported a delay of under a second. The first fault hid the second from RTMP.

**The causes.**

- The origin took its own pause for 10 s of silence from the encoder, and dropped it.
- It only shut the socket down, while the listener's thread kept it open. An encoder that is waiting for room to send is told nothing by that.
- A stall was taken to be over once the pauses between deliveries added up to 150 ms. The gaps between the packets of a backlog on a real line do that at once.

**The fix.** A look for input counts as at most 0.2 s of silence, and the socket is closed with its publisher. After a stall of over a second, input is dated no later than the stall's beginning
plus what its timestamps have advanced since. That ends when it has caught up with the clock, which a jump in the timestamps does at once. It is done on the bytes as they are read, so it holds with `--ladder` too.

A writer may have dropped video, or stood still with us, without its timestamps showing it. So the rule also ends after 3 s of input in real time, or 15 s of input that is slower still.

**The cost.** Viewers wait until the backlog is under 8 s old, where they used to play it. After a pause of 20 s on a line of twice the bitrate, that is about 12 s more. A writer that never catches up costs them 3 s.
Live input is also parsed once more.

**What is left.** A backlog that never shrinks cannot be told from an encoder with that much delay, and is played after those 3 or 15 s.
So is one that shrinks by under 0.3 s in 3 s: see [journal 446](446-a-stall-before-the-writer-began.md).

**The tests** are in `crates/server/src/ingest/backlog.rs`, and `an_rtmp_encoder_is_not_dropped_for_the_origins_own_pause` among the tests of the program.
In `audit/cases/media` they are `rtmp_encoder_hangs_after_origin_pause.py` and `paused_origin_dates_backlog_as_fresh.py`.
