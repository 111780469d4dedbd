# 1523. Two million at 25,000 a second

## The question

Do 31 trackers let in 25,000 a second for 80 s, while one of them and then the origin lose power? [The last try](1364-a-storm-on-many-machines.md) had too few cores, and [the tracker that it killed was nearly empty](1521-leases-in-a-crowd.md#the-storm-spared-the-tracker-that-it-killed). One machine takes an eighth of that rate.

## The size

A join then took 7.7 ms of a tracker's machine and 7.0 of the crowd's, tunnels included. That is 192 and 175 cores at full load.
So we ask for 70 machines of eight cores: 32 for trackers, which is as many as there can be, 36 for the crowd, one for the origins and the edge, and one for the watchers.

A rehearsal on one machine saved one of those. A machine's tunnel ends with its last part, so packets for a dead tracker counted as lost. The added tracker therefore shares the dead one's machine.

## The answer

They do. [The results](5351-results-up-to-0.6.md#storms-and-relays) have the figures, of one valid run. We held the machines for under six minutes.

All but 66 joined in time, and 25,192 of the last second's arrivals did. No second shows either death. The generator was 9 ms late at most for 99% of its work, and no packet was late.
Joins cost the servers 2.9 ms each, against 4.4 last time, when each machine had two smaller trackers. One tracker's machine was 40% idle. Its gateway had 22%, its role 9%, STUN 6%, and the tunnels and the kernel's receiving 22%.

## What it does not show

- **1,754 leases lapsed.** The dead tracker had about 6,500 holders. We did not trace which lapsed, nor for how long. Its first thousand were not yet [told of a crowd](1521-leases-in-a-crowd.md), which may be a part.
- The build lacks the last changes of the release, among them `46dd11ab`, which mends a fault in [1520](1520-overload-that-passes.md)'s first rule.
- There was no loss or distance, no video for the crowd, and no page.
