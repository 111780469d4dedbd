# 1521. Leases in a crowd

**The problem.** A lease lasted as long as its holder had held one, from 5 s up. So a newcomer renewed four times in 25 s, and in a crowd each is a TLS handshake. A renewal began 1.5 s before the end, and a browser takes 3 to 4.5 s to give up on a silent tracker.

| Option | Verdict |
|---|---|
| A first lease of 5 ms for each holder | Tried. Every tracker then has 200 renewals a second, however small it is |
| Long leases for everyone | In a club, a viewer that crashed would hold a scarce place for longer |
| **From 1,000 holders at a tracker, a whole lease at once** | That is where holders stop keeping their sockets |

Such a holder also renews a quarter of its lease sooner, up to 10 s. The costs are that a newcomer who crashes holds its budget for a whole lease, and that leases of 25 s are renewed a third more often.

**Measured** with 1,200 a second at four trackers of two cores, half on HTTP alone, while a tracker and then the origin lose power. A survivor held 10,100 to 10,300 descriptors before, and 4,300 to 5,500 after. No lease lapsed in six runs at `4b926cba` and its revert, on the branch `overload-deaths`.

## The storm spared the tracker that it killed

At first about 430 leases lapsed with or without these changes. The killed tracker had 900 descriptors beside the others' 10,000.
When a tracker was to be added, scripted browsers drew their first from a range that was off by one. So of *n* trackers, the one that died had an *n*th of its share, and was never a crowd.
That flattered every earlier storm with `KILL=tracker`. With it mended, `joined` here fell from 0.999 to 0.989, since a quarter of later newcomers first wait for the dead tracker.

## Newcomers after two deaths

[Their wait](1364-a-storm-on-many-machines.md#what-limits-it) did not recur, even before these changes: `joined` was 0.9990, 0.9992 and 0.9993. That run's build lacked [the end of turns](1305-the-budget-after-a-lost-server.md), which is the cause that it guessed.

**Left.** At a tracker with under 1,000 holders, a browser's lease still runs out before it has left a silent tracker.
