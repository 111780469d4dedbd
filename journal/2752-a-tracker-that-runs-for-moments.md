# 2752. A tracker that runs for moments

**Not fixed.** In the audit's `ailing`, a tracker runs for 20 ms in every 2 s. The origin lists it again at each report, and each of its late answers keeps a newcomer from moving on.

| After two silences in a row | Three newcomers' waits, in seconds. Ten are allowed |
|---|---|
| Nothing, as now | 3.4, 13.7 and 11.5. A second run passed |
| The origin keeps it off the list until it has run for 1.5 s | 18.1, 13.7 and 10.3 |
| It also answers nobody until then | 4.3, 18.6 and 4.6; and then 20.3, 18.0 and 5.8 |

With both, newcomers reached the origin soon, but some were queued there. In the last run twenty members also skipped, about 15 s into the fault. Those two runs were at a load of over 200, so that may not be the change's doing.
Neither showed a gain, so we took both out. The next thing to find is why the origin queues them.
