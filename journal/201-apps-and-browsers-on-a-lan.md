# 201. Apps and browsers on one LAN

## The problem

Behind one kernel NAT with no hairpin, 2 of 4 browsers got no byte beside 25 apps. An app offered a browser only its public address, which leads nowhere
from inside. The browser offered an mDNS name, which an app does not look up. The simulator had [assumed](196-buildings-and-insiders.md) that an app offers its private address.

Reading the code showed a second fault. A browser sent ICE checks to any address that a peer named, so anyone could aim it at its LAN or at its own machine.

## The options

Only the last was built. The others were set aside by reasoning, and have no figures.

| Option | For | Against |
|---|---|---|
| Offer the private address to any browser in our prefix | Simplest | Whoever passes a signal on says whom it is from, and reads the answer. Any neighbour could invent such a browser. |
| The same, if the go-between is on our LAN | Covers introductions by neighbours | An outsider opens a channel to one app under an invented address, and has that app pass an offer to another. |
| Apps answer mDNS under a random name, as browsers do | No address is ever in a signal, so not even a tracker could aim a browser | It needs multicast, which phones restrict and many offices block. Then apps could not feed browsers at all. |
| **Offer it only by way of a tracker, to a browser in our prefix** | A tracker has seen the browser's real address, and is told an app's private one anyway | A browser that a neighbour introduces cannot use the LAN to reach an app. |

One type, `LanPolicy`, decides both what an app tells and what a browser believes. A browser now checks a private address only under that same condition, and only on a port
from 1024 up. It looks up only `.local` names that have the form of a UUID.

## What was measured

The drills in `audit/drills/office.py`, once each, with a 2 Mbit/s stream, over 30 s that begin about 20 s after the last viewer came. Every viewer played 100%.

| Drill | Cap | Copies across the NAT |
|---|---|---|
| 25 apps and 8 browsers | 25 Mbit/s | 4.2 |
| 8 browsers | 25 Mbit/s | 4.0 |
| 25 and 8, mDNS blocked | 50 Mbit/s | 4.3 |
| 25 and 8, clients isolated | 150 Mbit/s | 34.4 |

The four copies are what the origin seeds any swarm with. They do not include the arrival, during which it sends more.

## What is left

- A tracker can still aim a browser's checks at a high port on a private IPv4 address. A page does not know its own subnet, so it cannot keep to that as an app does.
- A browser's address holds only its /24, so a stranger behind the same carrier's NAT can learn an app's private address. [Entry 563](563-the-same-address.md) narrows that to one address.
- The simulator offers the private address whoever passes the signal on, so it is kinder than the real driver.
