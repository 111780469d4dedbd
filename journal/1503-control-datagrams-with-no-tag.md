# 1503. Control datagrams with no tag

**The problem.** In [1422](1422-tickets-and-leases-for-hls.md), a tracker of `swarmcast serve` sometimes behaved as if there were no live video.

**Our wrong guess** was that something since had fixed it: five more runs of that case all got their leases. But the one change near it had only raised, from 1,100 to 1,130 bytes, the length up to which [a datagram is tagged](1230-many-streams-on-one-port.md).
That showed the cause. Longer ones are taken for video, and a port that streams share drops what has no tag. A control datagram holds as many messages as fit, up to 1,252 bytes.
Trackers had a switch to tag all of theirs. Origins had none, since they do send video.

One lost datagram is enough. The tracker asks again from the generation that it missed, the backlog is sent in full datagrams, and those are dropped too. Orders are short, so both ends see a healthy connection.
A tracker that starts in mid-match begins with such a backlog.

It hit our own viewers as well. Here two trackers start 9 s into a paid match, and 6 s later an app with no UDP joins. The builds alternate.

| | Its first lease |
|---|---|
| Before | None in 20 s; none in 20 s; 4.1 s |
| After | 2.5, 2.5 and 1.7 s |

| Fix | Judgement |
|---|---|
| The origin tags everything to its trackers' addresses | The socket would have to be told who those are. |
| **No control datagram is longer than can be tagged** | One constant for both, and the trackers' switch is deleted. A full datagram holds a tenth less. |

The simulator has no tags, and so could not see it. The case `rewind_on_a_pair_of_servers` now starts its trackers late.
