# 4851. Narrow paths, and translators

## A small MTU

**The problem.** At 2 Mbit/s an app got 148 of 1,000 pictures by IPv6 at an MTU of 1,280, and none by IPv4 at 1,200. A full datagram is 1,252 bytes, which is 1,300 in IPv6, and `quinn-udp` forbids fragments. Keepalives passed, so the app blamed other viewers and never turned to HTTP.

A packet's length follows from its generation's signed manifest, so a parent cannot shorten it for one child.

| Option | Verdict |
|---|---|
| Always use the browsers' shorter blocks | Not built. It would fit both paths and remove a mode, but every swarm of apps would send 7% more packets, and a narrower path would still fail. |
| Let the kernel fragment after ICMP | Not built. Fragments' headers would leave the origin uncounted by its cap, on the word of anyone who can forge ICMP. |
| **IPv4: let routers fragment** | **Chosen.** It needs no ICMP. Only Linux and Android senders do it. |
| **IPv6: shorter blocks once anyone calls by IPv6** | **Chosen.** It is the switch that a browser already throws, and fits the 1,280 bytes that IPv6 guarantees. |
| **Anything else: find it out, and use HTTP** | **Chosen,** for routers that drop what is too long. |

To find it out, we first thought of the longest datagram received. That cannot tell a narrow path from a stream with shorter blocks. So the app pads a request for the time to full size, which every server already answers, and compares it with plain ones.
That tries the way up, and so misses a path that is narrow only on the way down. It costs one request in five minutes, and only after video has been lost.

**A wrong guess.** The first trigger was three seconds with parents and no video. It never fired: the short last generations of a frame got through, the viewer called itself live, and it left as underfed just under 3 s later. That refusal is now the trigger.
Then the padded and the plain request left as one batch, which the kernel refuses whole if the link is narrow. A refused batch is now sent one by one, which also lets such an app forward.

Pictures of 1,000, in one run of `small_mtu_starves_an_app.py` on a busy machine:

| Path | 0.6.0 | Now |
|---|---|---|
| IPv6 at 1,280 | 38 | 950, from the swarm. Other runs gave 942 and 950. |
| IPv4 at 1,200 | 0 | 1,000, from the swarm |
| IPv4 at 1,200 or 1,000, where long packets are dropped | 0 | 750, by HTTP after 10 s |

## 464XLAT and NAT64

DNS64 makes up an IPv6 address for a server that has none. An app took it for a second route, and its answer's cookie, for another IPv4 port, replaced the real one. Each change brought another probe.
A token of the probe's own was suggested. None is needed: an answer that comes by IPv6 and names an IPv4 address can only be the probe's. The route is dropped after one answer. This was run on a simulated translator, and not on a carrier.

`64:ff9b::/96` was in no known scope, and an origin of no scope allowed peers of any. It now counts as public. The same hole was open while the active origin's name could not be found, and the other origin's address now decides then.
An app with NAT64 and no IPv4 at all still cannot call IPv4 peers.

## NATs that forget

A busy tracker wants announcements only every 60 s, and NATs may forget after 30. An app that has offered room now sends a punch every 20 s between them, which nothing answers. With intervals under 20 s nothing changes.

`make paired COUNT=3` passed all 54 sets with these changes to the core, and a few others' of the same day. All together, `served` moved by -0.0007 and `offload` by -0.002.
