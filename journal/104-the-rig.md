# A rig for real browsers on many machines

**The problem.** Every figure for more than sixteen tabs came from the simulator, whose browser is our own model. The runs on many
machines used the lab's viewers on the lab's links. Nothing had ever put the shipped programs, in numbers, behind NATs and queues that
we did not write. [The guide](../docs/contributor/rig.md) says how to use what we built.

## Decisions

- **The lab draws the plan, and the rig only carries it out.** With dice of its own, the rig's result and the forecast would differ by
  the audience. That is no small thing at 150 viewers: three seeds of one scenario forecast `served` of 0.981, 0.963 and 0.984.
- **The kernel does NAT, rates and queues; a tunnel does delay and loss.** Our kernels have no netem. The tests' `router.py` could have
  done all of it, but then the links would be ours again. The tunnel is in the lab, and uses the simulator's delays, so the two cannot disagree about them.
- **Every viewer has a public prefix of its own,** from the lab's address plan. Behind their machine's address, six viewers would be one
  carrier's NAT to the tracker, and housemates to each other.
- **Whole machines die as a region.** A file of host faults, as in [entry 30](30-many-machines.md), would have tied the rig to that
  runner's placement. A `crash` of a whole region is already in the format, so the forecast needs nothing new.
- **A crash cuts the link too.** Otherwise the dead viewer's kernel sends resets and port-unreachables, which are a goodbye.
- **Times are the plan's.** A machine that is slow to start a viewer is charged for it, and one that dies unplanned serves nobody.
- **Five readings of the screen a second.** Reading a frame's number converts the whole picture in software, and six browsers already take
  up to three quarters of eight cores. The frames between two readings count unless the player sought or changed its source.
  A frame that is on the screen has been decoded, so no rule about keyframes is needed there; native viewers' bytes get that rule.
- **A native viewer's frames are known by a hash** of their coded picture, not by their time stamps, so a wrong byte loses the frame.

## What the first trials showed

Four machines of 8 cores.

**The tunnel carries about 18,000 packets a second.** With 268 native viewers on one machine, up to 14% of its packets were over 10 ms late.
When 30% of the swarm then died, repairs took it to 31,000, 98% were late, and `served` fell to 0.935 against a forecast of 0.985.
That measured the machine. So the report gives late packets and processor load, the tunnel runs ahead of the viewers, and a machine gets 130.

**The standby went first.** Both origins had been started before the encoder, which no simulation did. [Entry 130](130-standby.md) has the mend.

**nginx refused viewers who held leases:** 3,000 of 4,800 requests in the twenty seconds after that crash, at about 1% of the edge's budget.
Its limit priced every request as a whole object of 152 kB, and these were ranges of 6 kB on average. The lab's edge has no such limit.

**A far tab cannot be fed by a few near ones.** Among 24 tabs, two that were 200 ms from most of the others had 5 to 11 parents and
1.0 to 1.4 Mbit/s for half a minute. At 5% loss a data channel carries about 200 kbit/s that far, whatever its parent's uplink.
