# 1561. Fuzzing for release 0.5

Most parsers that were added since 0.4 had no fuzz target. Seven are new, and two now also cut HLS segments.

## The runs

Four ran at a time on a machine with a load of over 100, so each had only part of a core. Seconds are by the clock.

| Target | What is new in it | Seconds | Executions | Faults |
|---|---|---|---|---|
| `api` (new) | Names, the settings in a body, `streams.json`, and merging two servers' copies | 120 | 616,305 | |
| `control` (new) | A stolen tracker's messages; greetings, delegations, heartbeats and the count of tickets, changed on the way | 420 | 32,598 | |
| `tracker_files` (new) | The signed list, and a tracker's key | 120 | 2,758,538 | |
| `opening` (new) | The lease, the time and the objects of a page's first seconds | 120 | 90,435 | |
| `replay` (new) | Addresses and tickets under `/hls/` and `/rewind/`, and `hls-index` | 420 | 32,570 | |
| `archive` (new) | Rewind's index, tables of contents and records | 33, then 300 | 617, then 40,890 | 1 |
| `folder` (new) | The saved input, its covers and the bill, through `verify`, `export` and `report` | 2, then 1,020 | 55, then 5,188 | 1 |
| `input` | HLS segments and descriptions of tracks; enhanced FLV | 120 | 102,838 | |
| `remux` | HLS segments | 120 | 392,694 | |
| `wire` | Protocol 2 | 120 | 199,417 | |
| `tracker` | | 120 | 10,275 | |
| `neighbour` | | 120 | 3,346 | |
| `edge` | | 120 | 5,646 | |
| `signal` | | 120 | 505,321 | |
| `http` | | 120 | 236,508 | |
| `log` | | 120 | 60,124 | |
| `ts` | | 120 | 327,775 | |
| `rtmp` | | 120 | 430,404 | |
| `srt` | | 120 | 979,763 | |
| `ticket` | | 120 | 1,914,045 | |

These are short runs. Those of `folder`, `control` and the three targets that run whole swarms are too short to say much.

## What was found and fixed

- `verify` and `export` panicked on saved input that is dated after the year 9999.
- If a table of contents gave a record a length of gigabytes, the read failed, but the whole buffer was then searched for a frame. That took over 14 s of processor time in the fuzzer's build.
- A changed number in `hls-index` could panic a thread of the gateway. We found this by editing the seed by hand, after 10,876 executions had missed it. The fuzzer seldom lengthens a number in JSON without breaking the line.

The first two need a right checksum, so damage alone would not cause them. `hls-index` has none.

## Reaching the command's parsers

The API and `export` are in the command's crate, which was only a program. Including its files in the fuzzer by their paths would have pulled in most of the crate. So it is now a library, with a `main` of one line.

## One program for all targets

Each target was a program of its own, and each link optimised all the code again. The first eight of 27 had each used a minute of processor time, and none had finished, when we stopped them.
Now there is one program, and `FUZZ_TARGET` chooses the target. It linked in under three minutes on the same busy machine.

## Not fuzzed

- What two origins send each other under a seal, once that is opened: the HLS index's news, rewind's copies, the pair's envelope and the directory. What an origin tells a tracker on their connection is trusted likewise.
- The body of `POST /api/tickets`, which was [tried by hand](1560-strangers-at-the-new-surfaces.md), and the small files for a run's clock and the schedule.
- The TLS of RTMPS, which is rustls's, and the page's JavaScript.
