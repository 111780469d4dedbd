# 238. A second attack: what a stranger's call can cost

After [the first](233-a-fresh-attack.md), someone else who had written none of the code, and was given no list, attacked the programs at `4c583c38`.
Every figure is from real processes, in the debugging build, on a busy machine. Those with viewers are from the audit's namespaces, with a 2 Mbit/s stream and 5% loss. Each is one run unless it gives more.

## What broke

No attack needs a ticket, or more than one machine.

| Attack | It needs | Result | Control | After the fix |
|---|---|---|---|---|
| Send each of 12 apps 3 Mbit/s of valid ICE checks | Their addresses | **Viewers played 77% and 74%** | A wrong password: 100% | 100%, twice |
| Send a viewer that has no peers a datagram from the origin's address | Its address and port, and a forged source | **Viewers played 35% and 39%** | Another source port: 100% | 100%, twice |
| Give each new channel 6 kB of DTLS messages that must wait for an earlier one | Nothing | **The origin grew to 1,478 and 1,486 MB in 25 s** | Ordinary channels at that rate: [40 MB](234-unused-channels.md) | 31 MB |
| Begin handshakes on P-384, on 2,100 WebSockets | Nothing | **4 and 1 of 21 other browsers got a channel**, and the origin used 1.3 and 1.1 cores | With 600 sockets all 21 did, at 1.0 cores | All 21, at [0.35 to 0.40 cores](#what-is-left) |
| Send 20 Mbit/s of signals to 100 browsers' WebSockets | Their addresses, which trackers give out | **76 of their 380 own requests were answered** | To an unknown address: 520 of 520 | 510 of 510 |
| Send a check and a hello in another's name | A forged source | **Origin and apps sent it 19.5 times as much**, and 10.8 times with the audit's three checks | | 2.4 times, with three |
| Name the origin's own public address, and its router's, in the HLS playlist | A line in the playlist | **What was there was signed and recorded** | Its loopback address: refused | Neither is asked |
| List 400,000 variants whose address is one long variable | The playlist | **The origin grew to 2.7 GB** | | 104 MB |

The first two break promise 3. Our Kubernetes files would have had a relay killed at 1 GiB by the third, though we did not try that.

Five of them have one cause. [The budget for strangers](70-one-budget-for-strangers.md) counts the bytes that a node with a cap sends, against whoever receives them.
It did not see processor time, or memory inside a library, or an app, which has no cap, or that the receiver may be a victim.

## The fixes

**An app's uplink.** Answers no longer than their questions seemed harmless, but a home's uplink is a small part of its downlink. An app now has a budget for strangers too.
A fixed rate would starve a strong app in a crowd, so it grows with what the app sends. Forged prefixes could use it up, and a browser closes a channel whose checks go unanswered,
so a channel in use has 1 kB/s of its own, and an eighth of what it brings.

**Processor time** is shared out by the same code as bytes, with microseconds in their place. It counts against the browser's prefix, since the datagram's source may be forged.
The certificate, which a comment called P-256, was P-384, the library's default. It is now P-256, and `ring` signs with it, so 200 ordinary channels a second still fit in an eighth of a core.

**Memory.** The DTLS library keeps 30 datagrams of eight records each, and takes over 4 kB for a record of 25 bytes. It is now given one record at a time, and may keep eight.

**Reflection.** A comment said that ICE had proved the address, but ICE-lite makes no checks of its own. DTLS's cookie would cost every browser a round trip, so we took QUIC's rule of three times instead.
A flight that has too little credit is kept, and leaves as soon as more has come.

**Signals.** Charging the sender too would count a crowd in one prefix twice, and a forged source would escape it. So each socket has a quota, of which a prefix may have half.

To see whether any of these limits touches honest callers, we counted refusals through 24 tests with real Chromium and Firefox. In 63 handshakes there were none. No crowd of real browsers has met them.

## What held

Segments of 32 MiB, said to last 2 s or 1 ms, did not crash the origin, though it grew to 350 MB. Under the floods of handshakes and signals the cap held, and those already watching played at least 99.9%.

Reading found no way in through SRT's handshake and keys, heartbeats, passes, objects' keys, `X-Forwarded-For`, the ACME store, the dashboard's sample, or the page's address.
The parsers of media, the transcoder, the kernel's share of the cap and real browsers were not attacked.

## Wrong guesses

- We expected a panic in the DTLS library, among records that only a peer with keys can make, which the fuzzer does not. Reading its assertions found none within reach.
- SCTP can reassemble a message of nearly 3 kB, which might have closed another browser's channel when passed on. But signals are parsed and written again.
- We expected a busy origin to starve the swarm. It kept newcomers out, and the stream went on.

## What is left

**At first `costly_handshakes` did not always keep the audit's limit of half a core.** Four runs used 0.46, 0.50, 0.48 and 0.55, and two of them failed. In a profile, about 45% went to
[asking the kernel about each open connection](71-the-kernels-share-of-the-cap.md) every 10 ms, on the gateway's own thread. Asking less often would let a flood run longer before it is noticed.
Idle connections are now [asked about only when the host has sent enough](71-the-kernels-share-of-the-cap.md#idle-connections), which brought it to 0.35, 0.37 and 0.40.
Before that, with 600 sockets that repeat their hellos the origin used 0.34 to 0.35 cores, and with 1,200 it used 0.52 to 0.56. Neither kept browsers out of the old code, so neither replaced the attack.

The lesser findings are in [the threat model](../docs/security.md#what-is-not-defended): a browser's uplink has no such budget, a few prefixes can use up a quota of signals,
a tracker passes signals on to an address that was forged once, and an advertiser can choose a segment's size and name.
