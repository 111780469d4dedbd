# 1523. Two million at 25,000 a second

## The question

Do 31 trackers let in 25,000 a second for 80 s, while one of them and then the origin lose power? [The last try](1364-a-storm-on-many-machines.md) had too few cores, and [the tracker that it killed was nearly empty](1521-leases-in-a-crowd.md#the-storm-spared-the-tracker-that-it-killed). One machine takes an eighth of that rate.

## The size

A join then took 7.7 ms of a tracker's machine and 7.0 of the crowd's, tunnels included. That is 192 and 175 cores at full load.
So we ask for 70 machines of eight cores: 32 for trackers, which is as many as there can be, 36 for the crowd, one for the origins and the edge, and one for the watchers.
