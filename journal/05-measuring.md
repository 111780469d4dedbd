# Measuring half a million viewers without keeping their history

## The problem

`served` and `on_time` are defined frame by frame, and whether a frame was wanted depends on the
future: the viewer must stay connected until it plays or falls due. The final has some 500,000 viewer
lives and about 2,000 generations. The simulator feeds them from many threads, the real runner replays
them afterwards, and the same code must judge both.

## Options

Only the last was built. The sizes of the others are arithmetic.

| Design | Cost |
|---|---|
| Log every play and verification, and judge afterwards | Up to 2 billion records; 32 GB at 16 bytes each |
| A bit for each frame and viewer | 400 MB, and 3 billion frames to visit; still needs times for `ready_s` and `stalled` |
| **Keep runs of plays, and settle them when a connected spell ends** | One range for a healthy viewer, and one more for each gap |

When a fault or the end of the run closes a spell, everything is known, and wanted and owed are
intersections of ranges. Sums over time keep only their changes, so a range costs two additions.
Every sum is an integer, so the report cannot depend on how viewers were shared among threads.

Measured with made-up observations, 500,000 lives all present for 1,950 generations, on four threads of
a busy machine: 1.93 billion observations in 49 s, or 100 ns of processor time each, and 585 MB at the
peak. Making the report took 24 ms. With 4,000 lives, which stay in cache, an observation took 60 ns.

## Trusting as little as possible

The lab does not take a generation's time or keyframe flag from its manifest. It follows the lengths
through its own source, finds where a new epoch starts by comparing bytes, and hashes with a function
other than the protocol's. An origin that drops a packet is caught even though every viewer agrees with it.

Each figure has a case worked by hand, and each checker a test that breaks its promise. Range arithmetic
invites errors of one, so a second, slow version of `served` and `on_time` follows the definitions a frame
at a time. The two agreed on 1,500 random viewers; each test run draws 48 more.

## Where the definitions left room

| Question | Our reading | Effect |
|---|---|---|
| Generations that the origin synced but had not sent when it crashed | Owed, and their frames wanted | Harsher |
| `ready_s` of an owed generation that was never verified | Infinite | Harsher: p99 is `null` once 1% are missing |
| A freeze caused by the origin's crash | Counts in `stalled` | Harsher |
| A throttled viewer that never joins | Stays in `join_s` | Harsher |
| Generations from before a viewer asked, which it plays to start sooner | Not owed, since it was not yet connected | Kinder to `ready_s`; they do count in `delay_s` |
| Generations too late in the run to fall due | Not owed | Otherwise only the played ones would count |
| A ratio with nothing under it | `null`, which meets no expectation | An empty run cannot score 1 |

## What we got wrong

- The first chart of a real run showed waste above 150%. Bytes of unplayed generations were dated by the
  generation's time, and bytes received by their arrival, seconds later. They are now spread over the time in
  which they can have arrived, and the chart stops at 100%. The figure for the whole run was never affected.
- The random comparison passed its first 48 cases and failed when given 3,000. The fault was the test's: it drew
  2,000 choices for a broadcast of up to 2,016 generations.

## What it cannot see

A skip is only known to be unreported when the next generation plays. A viewer that falls silent for good
loses `served` and `on_time`, but causes no violation.
