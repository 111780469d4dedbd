# 1364. A storm on many machines

## The question

[On 32 cores](1280-servers-killed-in-a-storm.md), four trackers took 3,000 joins a second, and the crowd and the trackers together filled the machine. So one machine cannot say whether 25,000 a second is only a matter of more trackers.
What may not scale is what they share: the origin's control connections and signed times, the tickets' keepers, a list of thirty names, and the edge's budget under 400,000 leases. Nor can it show what two million do when a tracker and the origin fall silent.

## The size

A paid join has cost trackers 3 ms, and the crowd 3.2. That is 155 cores at full load, before any tunnel or slack. A tracker held 11,800 descriptors at 1,000 a second, so the 20,000 that a process may have call for 16 trackers at the least.

## The tunnel

A join is about 230 packets, so this is nearly six million a second. Our rented network [carries tens of thousands for each machine](104-the-rig.md), and drops foreign addresses, but allows packets of 60 kB.
So each machine keeps the namespaces of `make storm`, and their packets cross in bundles, every 10 ms. VXLAN would have solved only the addresses.
