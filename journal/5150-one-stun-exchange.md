# 5150. One STUN exchange

**The problem.** Each peer connection has a port of its own, and asked the tracker for its address. With spares and their keepalives that was 57 requests a join,
56 of the 101 packets that a server took in, and 0.4 of its 1.6 ms.

**The design.** One connection to nobody asks, and is closed after 2 s, before it would ask again. If the NAT kept its port, every later connection has no STUN server,
and offers that address with its own port. Interfaces are matched by their candidates' priority, since the browser hides their addresses. If a port was changed, each connection asks as before.
An answer that is over a minute old is still used, and checked again meanwhile.

| Option | Result |
|---|---|
| No STUN at all, trusting peer-reflexive candidates | In a prototype, 0 of 24 links opened where a NAT changed ports |
| The first real connection asks | It would go on asking every 10 s, and a browser ignores checks from its own STUN server, so it could never call the origin |
| Spares only behind NATs that change ports | They save those a round trip in calls through neighbours, and cost their ageing and keepalives. Deleted |
| **A connection to nobody** | One asker in Chromium behind the kernel's NAT, with both versions of IP (`reach.test.js`) |

**What it costs.** A NAT that keeps most ports and changes one, because it is taken, loses that link unless the other end is open. Behind a NAT that changes ports, the first calls wait for two exchanges and not one.
We have not counted how many fans' NATs keep ports; the dashboard shows it.

**What we missed at first.** A browser learnt that its NAT admits strangers from checks that came before the answer. With no STUN there is no mapping for those to pass by. [5151](5151-cards-in-the-page.md) has the test that replaced that.

## Candidates by their worth

A description holds three or four addresses, and we kept the last. With Docker or a VPN, on a site that may use the camera, the public one was not among those.
Now a public address in each version of IP comes first, then private ones by the browser's priority, and further public ones last.
