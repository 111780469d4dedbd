# A storm with shared addresses

No real crowd had shared addresses, because the rig could not play that. Now each viewer's router keeps to a block of its address's ports, and the tunnel routes by the block.
One router for all who share an address would be truer, but would put them all on one machine, and so in one region.

[The results](5351-results-up-to-0.6.md#results-with-real-programs) have the figures of 10,000 native viewers and 225 browsers. This entry has what lies behind two of them.

## A crowded prefix waits for the time

When the origin was lost, 325 of 1,003 viewers that shared a /24 with 200 others lost over 3 s of video, and one lost 25 s. Of 3,060 native viewers with a prefix to themselves, none did.
(These counts leave out those who had a fault of their own about then.) One that we traced had 14 parents throughout, and received and forwarded the whole stream, but played nothing for 20 s.

A viewer plays a new origin's video only once that origin has [signed the time](20-epochs-and-time.md) for it. So after a takeover everyone asks at once, and the standby's tracker is busy.
A busy origin ignores a prefix that has had its share, as a defence against floods. A prefix of 200 then takes many seconds to get through, and its newcomers wait with it.

The simulator had forecast this to within 0.005, but only once it was given such an audience. With 5,500 native viewers, in prefixes of the same size, it showed almost nothing.

| Simulated, one seed | `served` | In crowded /24s | Slowest 1% of joins |
|---|---|---|---|
| As it was | 0.981 | 0.954 | 12.2 s |
| No prefix is ever ignored | 0.990 | 0.989 | |
| **None is for 10 s after a takeover** | 0.990 | 0.989 | 4.3 s |

The second gives up the defence, so we took the third. A prefix beyond its share still goes last in those seconds. A restart makes the same rush, and is now treated alike.
The last row, and the real runs of the fix, are of `a727a881` with that one change. The runs before it are of `4c583c38`.

## One wake in 112

[Entry 223](223-real-browsers-on-rtp.md#the-clock-runs-ahead-of-the-picture) fixed a browser that played on, uncovered, after a freeze of about six seconds. So this storm froze its browsers often: 112 wakes, 98 of them after freezes of under 6.5 s.

One was counted, after a freeze of 6.2 s. The rig read one frame 13 ms after the wake, and then nothing until fresh video 2 s later. The report calls that six late frames, since it credits those between two readings.
By its number, it is the frame that was due on the screen just as the freeze struck. The page's check runs just before the rig's reading, so a freeze between the two would give this record.
We have not shown that this is what happened, and [we have been wrong](223-real-browsers-on-rtp.md#the-clock-runs-ahead-of-the-picture) about such a guess before, so the count stands.

## Viewers that return on a dead machine

A scenario's `crash` strikes only those who are connected. One who is paused or cut off just then is still due back, though the rig's machine has lost power. That accounts for nearly all that was lost "after a return". We left the judge as it is.
