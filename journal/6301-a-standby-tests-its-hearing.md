# 6301. A standby tests its hearing

**The problem.** A standby took the origin for lost after 120 ms without a heartbeat, if any one message had come from a child meanwhile. One that loses nine tenths of what is sent to it meets that often. It [took the lead](5050-a-new-term-stands.md#what-is-left), and viewers lost up to 1.8 s. The same evidence had to rule out a standby that is cut off either way, or behind with its socket.

| Option | Verdict |
|---|---|
| Wait for more children's reports | Not built. Four children send under two in 120 ms, so a sound standby would wait as long as a deaf one. |
| Judge by the loss of the last second | Not built. At the start of a fault that second was sound, and the first gap decides. |
| Let a healthy origin take the lead back | Not built. It learns that it is choked [only after the meeting](5050-a-new-term-stands.md). |
| Have viewers say when they last heard the origin | Not built. Those with no lanes hear it seldom, and a choked origin is still heard. |
| **Ping the children, and trust the silence once one has answered 7 of 8** | Chosen. |

The pings begin at half of the silence that is allowed, and go to 12 children at a time, every 60 ms. An answer to a question that was asked during the silence shows that the line worked both ways then, and that the socket has been read that far. One child is enough, so those who die with the origin, or who refuse to answer, delay nothing.

A deaf leader is still better than none. So after 3 s with no heartbeat at all, any message from a child counts, as before. A line that loses nine tenths makes such a gap about once in ten million.

## Results

In the `hostile` rig, a standby that loses nine tenths now costs no frame with any of 20 audiences. Before, that test was marked as a known issue.

A takeover now waits for 60 ms and the nearest child's round trip, if that is over 120 ms. It no longer waits for a report, which with one child could take 300 ms.

## A deaf leader

An origin said that it was deaf after 450 ms, which is longer than a child's reports are apart. On another draw of the rig's test, a viewer so stood still for 502 ms, where 500 are allowed. The leader now pings too when it hears nobody, and says so after 300 ms of its own running time. The longest still of that test is 322 ms.

The first form kept to 300 ms after the pings had stopped. A leader whose partner stayed silent then called itself deaf between two reports, and four tests failed.

## What is left

An origin that is itself stopped for 120 ms cannot be told from one that has died, and still loses the lead. A standby with no children has nobody to ask.
