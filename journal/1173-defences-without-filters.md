# 1173. Defences without filters

## The problem

Linux 7.3 refuses `SO_ATTACH_FILTER` on a TCP socket to a process without `CAP_NET_ADMIN`, and we ignored the error. [A steady SYN flood](1048-origins-that-lack-a-certificate-or-a-privilege.md#floods) then took an origin to 167% of its cap.

Giving the service that capability would let it rewrite the firewall, and would not help a server that is started by hand. So each use of a filter now falls back on an option that any process may set on its own sockets.

| The filter | When it is refused |
|---|---|
| Drops suspects, blocked prefixes and shed SYNs at a listener | The same instructions steer those to a second listener on the port. That one asks for a TTL of 255 and a TCP signature, so it answers nothing |
| Mutes a connection | Its least TTL is raised |
| Drops the peer's FIN, so that nothing is left in TIME-WAIT | We wait until all is acknowledged, raise the least TTL, and then send ours |
| Strips data from segments on half-open connections | Those cannot be steered. While they have strangers in debt, the listener itself asks for a signature, and so answers nobody |

## Measured

The audit's attacks, with every program under `setpriv --bounding-set=-all`. The machine's load was 70 to 110 on 32 cores, and viewers lost video in some runs with or without this change. The cap held in every run.

| Attack | Segments | Answered | Fullest second | Viewers played, in each run |
|---|---|---|---|---|
| `syn_flood` | 559,620 | 39,065 | 94.9% | 89.9%, all that is required |
| `ack_flood` | 563,880 | 36,176 | 93.4% | 86.3%, all that is required |
| `strays_in_turn` | 418,031 | 8,949 | 82.4% | 100% |
| `strays_after_closing` | 236,550 | 3 | 95.2% | 71.2%, all that is required |
| `strays_when_half_open` | 266,183 | 121,799 | 85.6% | 65.5%, 98.2% |

`syn_pulses_at_an_unprivileged_origin.py` broke the cap in none of 12 pulses. It stays listed under the first instant of a flood, which only the kernel's limit can stop.

## What failed

With a filter, every dropped segment is also paid for as a possible reply, and that debt had hidden a fault: a flood of 250 handshakes a second, once cleared by mistake, was never suspected again.

We first restarted the search after 25 ticks in debt with a reply in each. Resets at another port met that test, and `syn_flood_at_two_ports` then shut a browser out in three runs of five. Now only finished handshakes add up, and it did so in one run of ten. The old code did in none of seven.

## What is left

Strays on half-open connections are answered up to the strangers' whole budget, where a filter answers almost none. Newcomers then wait, 6 s in the worse run.
A host on the server's own link can send with a TTL of 255, and so cannot be muted.
