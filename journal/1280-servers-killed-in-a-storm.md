# 1280. Servers killed in a storm

Two goals needed real sockets: losing the origin under 60,000 browsers, and losing a tracker at 8,000 joins a second.
[The results](5351-results-up-to-0.6.md#storms-and-relays) have the commands and every run. This is what limits them. We took no profile.

## The origin

Old and new both meet the limit of 3.5 s, so this storm does not tell them apart by that. The gain is in cost: the standby needs 10 core-seconds for 190, and drops no UDP where it dropped 13 to 16%. Joins for each core-second went from 150 to 370.

**Chromium got worse:** its longest still is 0.82 to 0.87 s, and was 0.14 to 0.33. That is not traced. Watchers on HTTP played 0.9967 with either build. Those in the swarm played 0.9983 in one new run, and everything in the other five.

## The trackers

The old storm adds no tracker, so only the new code ran. Ranges are over three runs.

| Offered a second | 2,000 | 3,000 | 8,000 |
|---|---|---|---|
| The generator's lateness, 99%, s | 0.005 to 0.006 | 0.04 to 0.06 | 6.7 to 7.6 |
| Its cores, of about 12 | 7.5 to 7.8 | 9.4 to 9.6 | All |
| A surviving tracker's cores, of 3 | 1.8 to 2.0 | 2.5 to 2.7 | 2.3 to 2.5 |
| Its descriptors, of 20,000 | 9,000 to 9,300 | 11,700 to 12,000 | 19,300 to 19,600 |
| The killed tracker's cores, while it lived | 0.5 | 0.7 | 1.1 to 1.2 |
| The added tracker's cores | 1.0 to 1.1 | 1.4 | 0.1 |
| The origin's descriptors | 46 | 46 | 7,500 to 13,100 |
| Joins for each core-second | 286 to 308 | 328 to 338 | 29 to 41 |

**The runs at 8,000 prove nothing, but a faster generator would probably not pass them.** At 335 joins for each core-second, that rate needs 24 cores of trackers, and they had 12. The generator would need over 25 more.

In those runs hardly anyone who came after the fifth second joined, the survivors' descriptors were nearly used up, and the added tracker stood idle. We cannot say how much of that is the generator's doing.
A valid overload, such as 3,000 a second at trackers of one core, would show whether a full tracker still sends newcomers on to a new one. We have not run it.

Watchers missed nothing in all nine runs, and no server broke its cap.
