# A lease is a promise, and a proxy is not a neighbour

## Leases on the origin's own port

With no edge, a viewer with no UDP takes a lease and fetches objects from the origin's port. The core kept room for that lease, but the
gateway did not know of it: an object was a download like any other. With five page loads a second, those who were already watching
played 5% of the stream, which breaks promise 4.

The gateway cannot tell a holder from its request. Objects have the same names for everyone, so that caches can share them, and anyone
who has once had a lease knows those names.

| | Against |
|---|---|
| Put every request for a real object first | One small lease tells the names, and its holder or its friends can then crowd out all other holders |
| A token for each lease, in a header or the path | A header costs browsers a preflight request, and a path defeats caches. It also changes the wire. |
| **An allowance for each prefix, equal to the leases taken from it** | Holders in one prefix can take from each other. One that fetches from another prefix than it asked from is treated as a stranger. |

Only the last was built. It is the edge's allowance of [journal 150](150-an-edge-is-a-stranger.md), made general: a token bucket that goes
ahead of strangers, with room of its own for unacknowledged bytes. A holder's WebSocket draws on it too, or renewals would wait behind the
page. Strangers get what the stream can spare less what holders really draw, so an idle lease costs them nothing.

Real processes, a 2 Mbit/s stream, a cap of 25 Mbit/s and two viewers with no UDP. One run each, as the share that those two played:

| The audit's attack | Before | After |
|---|---|---|
| `page_loads`: ten a second, from 125 prefixes | 19% | 100% |
| `page_loads_next_door`: forty loops in a holder's own prefix | 23% | 100% |
| `shared_object_names`: 24 prefixes fetch objects that one lease named | 18% | 100% |

The newcomers pay for it, as they should. Under `page_loads`, which asks for three times what is left, a page took 23 s where it had taken 11.

**A wrong guess.** A new allowance first began full, so that a holder could catch up at once. Then anyone could have had a burst again and
again, ahead of everyone, by taking a lease and giving it back. It now begins empty.

## Reverse proxies

The guide advised a reverse proxy for viewers who can reach only port 443, and said that they would count as one prefix. In truth they came
from 127.0.0.1, and private addresses are not rationed at all. One caller took 61% of the edge's budget, and none of four newcomers got a lease.

A proxy that the operator names with `--trusted-proxy` is now believed about who called it, by `X-Forwarded-For`, read from the right.
No other header is read, since a caller could send whichever one its proxy does not overwrite. Each request moves its connection, with its
unacknowledged bytes, to the caller's prefix.

The harder half is a proxy that nobody named:

| Count a private address as one prefix... | Against |
|---|---|
| always | A broadcast inside an office, or a demonstration on one machine, would be rationed for no reason |
| if its request has a forwarding header | nginx sends none by default, and neither does Docker's port forwarding |
| **if it has such a header, or the link names a public address** | On a public broadcast, browsers on the server's own network share one ration |

With either kind of proxy the hoarder now holds 17%, and all four newcomers get a lease at once.

## Checks for hoarding and for waits

`hoarded_leases` has one prefix take sixty small leases and raise them in steps. Fifteen newcomers must then each get the stream within 10 s, and keep it.
It says nothing of how much the hoarder holds, so an allocator may lend. At `2105f67` twelve got in. `lengthened_waits` has one address collect a
hundred refusals a second while the encoder is away for 10 s. At `2105f67` none of four newcomers had a lease 7 s after its return.

Both were also run with no attacker, and both first failed even then, by faults of the checks. One compared a ladder's output with one rendition's input, and
the other counted the outage itself as skipped. With no attacker, thirteen newcomers all had leases at once, and four had them 1 s after the outage.

## What is left

The socket filter cannot shut out one caller behind a proxy, so a flood of connections has to be stopped at the proxy. A proxy that only
passes TCP on cannot say who called: the PROXY protocol would, and is not built.
