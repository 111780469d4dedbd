# 234. Channels that carry nothing

## The problem

A browser opens a WebRTC channel first, and shows its pass later, on the connection inside. So anyone can open one. A channel was kept for as long as anything
*arrived* on it, and only one that had been silent for 2 s could be displaced. No rule counted channels by prefix.

One prefix with no ticket did what a browser does, and then sent a few bytes of junk on each channel every 1.2 s. The origin had a cap of 100 Mbit/s and no viewers.

| After 110 s | Channels opened | The origin's memory | Its processor, in the last 10 s |
|---|---|---|---|
| Before | 24,373 | 254 MB, and rising | 0.57 cores |
| After | 25,304 | 40 MB, level from the tenth second | 0.30 cores |

It did not reach the table's 30,000 places in that time. By the code, no browser could then have become the origin's child. An app has only 512 places.

## The options

Only the last was built.

| Option | Against |
|---|---|
| Take an offer only from a browser that the tracker has invited | It covers only the origin, and the socket would have to know the tracker's decisions |
| Close a channel after 20 s in which we sent nothing on it | The attacker still holds 20 s of handshakes, which grows with the cap |
| A fixed number of channels for each prefix | A carrier's phones at a relay would meet it with nobody else there |
| **Bound the unused ones, and take from the prefix that has most** | It does nothing against many prefixes with four each |

A channel is in use while the node has sent a message of a connection on it within 2 s. That is the node's own decision, so a stranger cannot fake it. The rest are kept in the same
table that [shares out TCP connections](183-sharing-an-address.md), with two differences:

- The *oldest* is displaced. Honest channels linger for 20 s after their connection ends, and a new call matters more than those.
- A channel counts against whoever passed its offer on, since a go-between can invent the browser's address. At the origin that is the browser itself.

Browsers keep the old rule. `make audit ATTACKS=idle_channels` kept 4,137 of 4,138 channels before, and 1,289 of 3,212 after.
