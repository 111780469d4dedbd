# 1367. Headcounts

**The problem.** Beyond a panel of a thousand, browsers stop announcing, and a tracker counts them by the members that they follow. When it restarted or died, only the panel came back. The dashboard lost the rest, and admission set the origin's and relays' upload against a thousand viewers.

| Option (only the last was built) | Why not |
|---|---|
| Everyone announces once more | A handshake for each viewer |
| A lot among all, with weights | The tracker must then believe that a caller drew the lot |
| The table on disk | It does nothing for a tracker that is gone, and says nothing of who has left since |
| The origin remembers each tracker's sum | It does nothing for a lone origin, and the sum never falls |
| **Each member carries a sealed count of its followers** | |

The next tracker enters rows for them, which follow that member as the real ones did, and so lapse when it leaves. [A sum forgets its prefixes](1152-rows-for-a-sample.md), so the count also has the audience's mean of viewers to a prefix, and the rows are believed as prefixes of that size.

With 50,000 browsers and no sockets, under 1,600 call a restarted tracker, and its count is within 5% again, twice in a row. It then falls by half when half leave.

**The costs.** A member's announcements and answers grow by 26 bytes. A silent browser that later calls is counted twice. So are a member's followers for 45 s, if it leaves a tracker that lives. A member can show its count once at every tracker.

**Later: a silent browser that calls.** It now says that a panel stands for it already, and no tracker adds it to its count. Taking it off the restored rows was not built: it needs a debt for those who call before any member has, and a time for that to lapse.
With 6,000 of 20,000 calling a restarted tracker, the count is within 10%, where it is 25,700 without the flag.
