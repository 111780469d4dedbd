# 446. A stall before the writer began was taken for a backlog

**How it showed.** With `--ladder`, a piped encoder that began 1 to 3 s after the origin had its first 3 s dated up to 2 s too early, in 2 of 4 runs. A viewer who was already there played at delays of up to 3.9 s, where 1.5 s is usual.

**The cause.** The origin does not look at its pipe while it checks ffmpeg. That counted as a stall, which may have held the writer up, and was remembered for 3 s.
That used to misdate three deliveries. Since [journal 345](345-an-encoder-after-the-origins-pause.md), it began a backlog.

**The fix.** Only a full pipe holds a writer up. If nothing has ever come, a stall is forgotten once the input has stayed empty for 0.2 s. The delay was then 1.5 s at most, in 4 of 4 runs.

The same change had a leak. Its own parser of the input kept every cue and `emsg` event for as long as the encoder stayed. They are now thrown away.

**The cost.** None was seen.

**What is left.** A backlog is believed unless it shrinks by 0.3 s in every 3 s. On a link with under 10% to spare, or in a hard scene that fills the link, old video is therefore still dated as new.
Waiting longer would only move that threshold, and would keep viewers waiting as long for every encoder that stood still with the origin.
`a_backlog_on_a_link_with_little_to_spare_is_not_dated_as_new` is expected to fail.

**The tests.** `a_stall_did_not_hold_up_a_writer_that_had_yet_to_begin` and `the_inputs_cues_do_not_pile_up`, in `crates/server/src/ingest`.
