# 900. A long race filled the origin's memory

**How it showed.** We found it by reading [entry 747](747-a-burst-was-cut-from-the-recording.md)'s fix. A stream of 6 Mbit/s was piped in for 8 s in real time, and then at four times that.
The origin's memory grew for as long as that lasted. A long file that is piped in with no pacing could so have got it killed, and ended the recording.

**The cause.** All that comes in a race has one date. The origin keeps objects for its edge until they are too old by their dates, even if it has no edge, so none was ever let go.

**The fix.** It keeps the objects of at most 4,096 generations of each rendition, as its cache already did. Eight seconds have that many only at about 150 Mbit/s.

This is the origin's memory in MB, in one run each on a busy machine.

| After | 30 s | 60 s | 90 s | 120 s |
|---|---|---|---|---|
| Before | 205 | 382 | 475 | 568 |
| Now | 206 | 368 | 373 | 373 |

**The cost.** None that we measured.

**What is left.** A race can still take about 350 MB for each rendition.

**The test** is `a_backlog_under_one_date_does_not_pile_up`, in `crates/proto/src/edge/server.rs`.
