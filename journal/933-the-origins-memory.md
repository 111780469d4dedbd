# 933. The origin's memory over eight hours

**How it showed.** In [a broadcast of two hours](5351-results-up-to-0.6.md#a-long-broadcast) the origin's memory rose by 8 MB an hour, and was not seen to stop.

**What grows.** We read what the origin keeps for each generation, second and viewer, and found no leak.

| What | Its bound |
|---|---|
| The dashboard's history | 10,800 readings, which is three hours |
| The start of an encoder's input, in case ffmpeg must be given it | 32 MiB, and then it is freed |
| Generations for viewers and the edge | The delay bound, and 4,096 slots for viewers |
| The list of the log's files | `--retain` |
| Frame sizes and keyframes, to compare with a standby's | 1,024 and 512 |
| Rates, health and progress | Windows of time |
| Connections, leases, reports and addresses | They lapse when the viewer has gone |
| Networks from which an encoder has proved the key | None, but only the key's holder can add one |

**The run.** `faketime` cannot reach the origin's clock, which is not read through the C library. So a trial build multiplied `clock::now` and `clock::wall` by 12, divided `clock::until` by 12,
and looked at its input every millisecond. The viewers had the same build, and ffmpeg sent with `-readrate 12`. A preloaded library logged `mallinfo2`.
In 41 minutes that made 8 hours 12 minutes, 93,667 generations and about 980 visits. [The results](5351-results-up-to-0.6.md#a-long-broadcast) have the figures.

**What it showed.** The heap in use rose by 9 MB an hour for three hours, which is 2.5 kB for each reading. For the next five it stayed at 32.4 MB.

Resident memory did not quite stop: it rose by another 0.5 MB an hour. Since no more was in use, that is free space which the allocator keeps. We have not seen where it ends.
One timer was not sped up, so `disk_unfit` came and went all the time, and put texts of differing sizes into the history. That may have added to it.

**Not tried:** browsers, an edge, tickets, a ladder, a standby, and viewers from many networks. Nothing was changed, so there is no test.
