# 244. After the origin's uplink recovers

**The problem.** [The audit](237-ailing-servers.md) slows the origin's uplink to 1 Mbit/s for 20 s, and lets it recover just as a busy scene begins. Viewers should resume within 5 s.
In every run, some went on skipping for 8 to 18 s.

**The wrong guess** was that they were busy with a backlog, and should skip it. A tap on the origin's line showed otherwise. For four to six seconds after the line was back, the origin sent only 4 to 5 of its 12 Mbit/s.
Filling the edge took 3 of those, so the swarm got less than half of the stream. The backlog itself was a quiet scene, and small.

Three things were wrong, and each shows only when a server is slow but alive.

| What | Why | Now |
|---|---|---|
| The origin crept back to its rate | Its pace was 8% above its estimate, and with fewer than five children's reports the estimate hardly rose | The pace grows with the time for which there has been no queue, up to what the line once carried. Only a cut needs a quorum |
| Everyone went to the edge at once, and was refused | Once the whole swarm was over 4 s late, every viewer fetched every generation | A viewer that has been refused waits as long as its parents usually take, but leaves time for one fetch and one retry |
| An app blamed its own line, and left for 10 s | Most of its lanes came from the origin | On a line that has carried the stream, one path cannot outvote all the others |

On a shortened copy of that broadcast, with real programs, viewers had resumed after 13 to 15 s. With the first two changes they did so after 0, 0, 0 and 0.7 s. Either change alone still failed.
It is not certain: in two of six later runs one home lost a few frames 10 to 16 s after the recovery. **The audit of the final code still failed this check.** One app of 18, behind a symmetric NAT, skipped for 12.8 s, where four had.

**Left.** In any long busy scene the origin has booked more than its cap can carry, so its pushes queue and the swarm runs 2.6 to 4.5 s late. Booking by the scene's rate [did not help](247-a-reserve-in-shared-lines.md) where we measured it.
