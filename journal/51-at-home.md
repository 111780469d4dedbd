# 51: A viewer at home

Everything here was measured with the real program in network namespaces, by `crates/cli/tests/processes/homes.rs`,
on a machine that was overloaded by other work.

## Keeping `--max-upload`

The limit used to be only a figure that the core planned with. Five viewers, 2% loss, and the most that tcpdump saw
leave in any sliding second:

| How | Runs | Limit 1,000 kbit/s | Limit 250 kbit/s |
|---|---|---|---|
| The core's plan alone | 3 | 962–965 | **426–445** |
| The origin's gate, which drops | 2 | 117–119: it hardly forwarded at all | not read |
| A queue in front of the socket | 6 | 934–937 | 190–219 |

The plan leaves out probes and bursts. The gate is exact, but a probe is a burst, and I think that losing its tail
left the viewer believing it had no uplink. A third run with the gate failed earlier, with 16% skipped. The queue
makes the limit look like a slow line, which the core already knows how to measure and share, so I chose it. It is
beneath WebRTC too. It gives up three bursts a second to be safe: 2.4% of a large limit and 12% of the least.

With `--no-upload` the largest datagram was 95 bytes. The busiest second was usually near 30 kbit, and once 164.

That swarm also showed a fault that is not the limit's. In 6 of 30 runs with the queue, and 3 of 18 without, viewers
fell to the 8 s limit and skipped, by up to 35%. The origin was at its cap, three of its five children could forward
almost nothing, and the two that could were the ones left short. For a time the test asserted only
the limits and the promises about bytes, order and time. On a later core, with pulls and leases reworked, 18 runs
had no skip at all, and the test now asks that 99% be played.

## Asking the router

The core calls itself open if a tracker sees it at its own address. A forwarded port now counts as that address, but
only if the tracker sees the same one. So the outside port must be the one that the NAT gives to outgoing packets,
which on most is the inside port. `portmapper` speaks all three protocols, but has no way to ask for a given port, so
`crab_nat` and `igd-next` are used directly.

Against miniupnpd, a viewer became open by each of PCP, NAT-PMP and UPnP, supplied one behind a port-randomising NAT,
and gave the port back on SIGTERM. Asking does not delay the join. On a router that picks other outside ports for
outgoing packets, or behind a second NAT, the mapping is harmless and useless. Renewal, after two minutes, is untested,
as are routers other than miniupnpd.

## IPv6

A home on IPv6 sees its own address at the tracker, yet its router drops what it did not ask for. Such viewers now
count as behind a cone NAT, so that they are introduced. I expected two of them not to connect without that, and was
wrong: each dials the other, which punches the same holes. It matters when only one of them wants the other.

Trackers name only suppliers of the caller's own version of IP. A viewer uses one version, so the two meshes meet only
at the origin.

## HLS

Segments are runs of whole generations, cut at keyframes and timed by the program clock, so nothing is remuxed. ffmpeg
plays them in the tests; VLC and GStreamer did by hand, and no phone or television has. At first the viewer left as soon
as the last segment had been fetched, which cut off a second player; now it stays while any has asked lately.
