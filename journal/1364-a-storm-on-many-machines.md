# 1364. A storm on many machines

## The question

[On 32 cores](1280-servers-killed-in-a-storm.md), four trackers took 3,000 joins a second, and the crowd and the trackers together filled the machine. So one machine cannot say whether 25,000 a second is only a matter of more trackers.
What may not scale is what they share: the origin's control connections and signed times, the tickets' keepers, a list of thirty names, and the edge's budget under 400,000 leases. Nor can it show what two million do when a tracker and the origin fall silent.

## The size

A paid join has cost trackers 3 ms, and the crowd 3.2. That is 155 cores at full load, before any tunnel or slack. A tracker held 11,800 descriptors at 1,000 a second, so the 20,000 that a process may have call for 16 trackers at the least.

## The tunnel

A join is about 230 packets, so this is nearly six million a second. Our rented network [carries tens of thousands for each machine](104-the-rig.md), and drops foreign addresses, but allows packets of 60 kB.
So each machine keeps the namespaces of `make storm`, and their packets cross in bundles, every 10 ms. VXLAN would have solved only the addresses.

## The runs

All had 31 virtual machines with 240 cores, tickets, a fifth on HTTP alone, and caps of 2 Gbit/s. Fourteen machines had two trackers each, and fifteen the crowd. Half way, a tracker lost power and another started. Five seconds later the origin lost power.
The build was `2c487a99`, on the branch `storm-on-many-machines`, optimised without LTO. Each figure is one run.

| Offered | `joined` | Watchers' longest still, s | Verdict |
|---|---|---|---|
| 25,000 a second for 80 s | No record. The dashboard reached 245,000, and fell | 1.2 | The crowd ran out of descriptors |
| 15,000 for 134 s | 0.364. It was over 0.88 for 35 s | 1.4, but **38 on HTTP** | The tunnels fell behind, so it proves nothing |
| **10,000 for 200 s** | **0.984.** It was 0.999 before the first death | 1.3 | Valid |

**The goal is missed, in rate and in `joined`.** A first attempt gave nothing at all: the machines' `arp_ignore` of 1 was inherited by the namespaces, so no host found its router.

In the valid run, the median join took 0.62 s, and the last seconds' arrivals joined as the first had. The dashboard ended at 2,000,126, with the dead tracker's viewers [counted again](1367-headcounts.md). An origin took 0.46 cores and 53 descriptors. So what trackers share was not the limit, but for the edge's budget.

## What limits it

**Processor time.** Trackers took 4.4 ms a join, renewals included, against [2.5 on one machine](1369-four-trackers-again.md). With the tunnel, their machines were about 70% busy at 10,000 a second, and one that we profiled was 92% busy in the first seconds of 25,000.
Of its time, the gateways had 37%, the tunnel and the kernel's receiving 26%, the roles 9% and STUN 8%. The largest single function had 3%. In proportion, 25,000 a second needs some 550 cores for this test.

**Young leases, probably.** A lease lasts as long as its holder has held one, so a newcomer renews four times in its first 25 s, and a page opens a socket for most of those. That load builds up over the first minute, which is when the run at 15,000 gave way. We did not measure it apart.

**Overload does not pass.** Once trackers were late, browsers moved from one to the next: they tried eight sockets each, and asked for twice the STUN. Joins fell to 750 a second and stayed there. Holders' renewals were lost among them, so most leases lapsed. Our tunnel shared those cores, so real machines may do better.

**The edge's shares after a takeover.** In the valid run, nearly a fifth of those who came 13 to 22 s after the origin's death did not join in time, which is over half of all misses. The standby warned that viewers on HTTP must wait, with most of the budget free.
Trackers that refuse [take turns](1132-one-budget-for-many-trackers.md) at what is free, and among 27 a turn comes once in 54 s. That is our guess, from reading.

Leases lapsed 14,980 times in it. About half as many holders had the dead tracker, and a renewal begins too late to outlast 3 s of silence.
