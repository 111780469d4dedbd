# Reachability: find out whom a viewer can connect to, before it plays

**The problem.** In `carriers.toml` three viewers in ten are behind a symmetric NAT and almost nobody is open. Those phones
were let in and then starved (`on_time` 0.11), and they took the open viewers down with them (`served` 0.90). Three things
were not known. A viewer learned that its NAT was symmetric only from an open parent, so with none it stayed a "cone" for
ever. Once admitted it was never judged again. And a tab never learned anything, since it cannot see its own addresses.
IPv6, the only path of most phones, was a separate mesh.

## The design

A viewer's class is its IPv4 NAT (open, cone, symmetric or blocked) and whether it has IPv6. Two viewers can connect if either
version lets them.

| Evidence | A native viewer | A tab |
|---|---|---|
| It has IPv6 | A tracker's cookie comes back by IPv6 | A server-reflexive IPv6 candidate |
| Cone | A peer sees the address that the tracker saw | The working pair's local candidate is server-reflexive |
| Symmetric | A peer sees another | It is peer-reflexive |
| Symmetric, presumed | Handshakes fail, and none has succeeded | ICE fails likewise |
| Open, or a full cone | The tracker sees its own address; or a parent's punch arrives while we put off calling it | A peer's check arrives before we sent it anything |
| Blocked | It has only IPv6 | It fails, and no STUN server ever answered |

- A newcomer is taken for a cone, as most are, so they lose no time. One of its parents is open, and tells it at once if it is not.
- One that finds it can reach fewer asks again, as *provisional*. It plays nothing until it is admitted as what it is, and one
  that depends on few parents also waits for a whole stream's leases. What has not started is not owed.
- A refusal says why, and names one cone. If that connects the viewer was wrong, or was lied to, and it recovers.
- The tracker chooses the addresses for each native pair: IPv4 if that is sure, else IPv6, and between housemates their private
  addresses. An IPv6 address is passed on only with the tracker's own cookie for it, or announcing would aim a flood at anyone.

## Options not built

- **A second STUN port** (RFC 5780) would give the NAT's kind in one round trip, with no open peer. But every broadcaster would have
  to open it, and the fallback would be needed anyway. Without it, a viewer with no open peer is told after 2 s, or 8 in a tab.
- **Guessing a symmetric NAT's ports** takes about a thousand packets and 256 mappings for each of twelve parents, on a carrier's
  shared table, and a browser cannot do it at all.

## Results

| `carriers.toml` | `on_time` | Open viewers' `served` | Phones' `served` | Phones' `on_time` | `wasted` |
|---|---|---|---|---|---|
| Before, seed 1 | 0.989 | 0.897 | 0.002 | 0.109 | 0.076 |
| Now, seeds 1 to 3 | 1.000 | 1.000 | 0.032 to 0.039 | 1.000 | 0.024 to 0.025 |

The repair and uplink code changed between the two rows as well.

On the kernel's NATs (`processes::reach`, `web/test/reach.test.js`), viewers with symmetric IPv4 and firewalled IPv6 play 99%, natively
and in Chromium; so do two housemates with no hairpin, and a swarm of IPv4-only, IPv6-only and dual-stack homes.

## What went wrong on the way

- **Refused viewers played.** Play was held only while a viewer was admitted, so at its refusal it played the three generations that it
  had, and was owed the rest. Phones' `on_time` was 0.92 to 0.96, and no better with fewer admitted.
- **Two viewers who fail to connect cannot tell whose fault it is.** On the kernel's NAT a cone presumed itself symmetric and was sent
  away from the origin that was feeding it. One who is playing from the origin now keeps its stream ([79](79-scarce-paths.md)).
- **Chromium renames a candidate pair** when a peer-reflexive candidate turns out to be a signalled one, so full cones were never
  found by the pair's id. The port is the same. The simulator could not have shown this.
- A page described itself at its first public address, and so offered only one version of IP.

## Still missing

A native viewer behind a symmetric NAT cannot reach a tab by IPv4, since it sends no ICE checks. One restarted on a fixed port may take
its NAT's old flows for a full cone, and a public address behind a firewall passes for open. Open IPv6 is treated as firewalled. Viewers learn of their IPv6 only if the origin's name has an IPv6 record.

## A tab that never learnt of its IPv6

A tab saw its own addresses only while it dialled a peer. If every viewer had turned out to be behind a symmetric NAT, a newcomer that had IPv6 and did not know it
was named nobody, and so stayed "no path" for good: in 11 of 31 runs of the real test. Now a tab that is told so gathers addresses with a connection to nobody. It has not
stuck in 28 runs since. Gathering at every start would cost each join a STUN request that few need.
