# One run on many machines

**The problem.** The simulator shares its model of the world with nothing that could contradict it, and
one machine holds only a few thousand real viewers. We wanted the same scenario on hundreds of machines,
some of which die, with no coordinator whose loss would end the run.

## Decisions

- **Every machine follows the whole timeline and plays its own hosts.** It is drawn from the seed, so
  nothing has to be agreed but the time. The price is that faults which aim (`top_uploaders`,
  `origin_neighbours`) are refused: they need every viewer's meter.
- **Host faults are laid over the timeline, not put into it** (`world/outages.rs`). Had the timeline known
  of them, its dice would fall differently in the simulator than on machines that know nothing of each
  other's deaths. A machine that comes back uses the same code to find what it should be running.
- **One port a machine, and a socket for each viewer behind it.** A port for each viewer would need
  hundreds open. A socket for each process would be cheaper, but would no longer be a socket a viewer.
- **Bundling is optional.** A slow stream's viewer still sends about 65 packets a second, most of them
  tiny, and a virtual network charges by the packet. A parcel has to wait out its emulated delay
  somewhere, so it may as well wait at the sender, for company.
- **Clocks are set by round trips to the first machine.** An envelope says when its packet arrives, and the
  shortest delay in our scenarios is 19 ms. Wall clocks can be further apart than that.
- **A first machine that comes late does not set the time**, since it may be coming back to a run that is under way. So when
  all are late, those that finish their 300 ms of asking before any is running hear nobody, and use their wall clocks.
  That is probably why 107 of 215 were unsure of the time in the storm that we launched late, though we suspected the load.
  Of twelve hosts started 50 ms apart on one machine, none was unsure when they were in time, and the first two when they were late.
  We changed the guide, which now copies the program before it chooses the start, and not the lab.
- **The origin has a machine to itself, and syncs its own record.** If its notes went through the conductor,
  a loss of power could take the note of a generation that viewers went on to play, which would read as
  `wrong_bytes`.
- **Records are judged only at the end**, so they hold every play. Columns of differences from another
  viewer's times, gzipped, came to 185 kB for 412 viewers over 80 s. Rounding up to 10 ms is what makes
  that possible, and can only make a play seem later.
- **`merge` judges one machine at a time**, the origin's first, since a viewer's life is checked against
  the origin's record and no other. It used to unpack them all first: 292 MB for sixteen machines, and some
  70 GB for 400,000 viewers by extrapolation. The sixteen now take 42 MB, and give the same report to the byte.
- **Time a fault from outside.** We first listed each from when its command was given, up to 0.5 s early. That excused the
  generation in flight as the origin went, and sixteen machines scored a flattering 1.0000 against the simulator's 0.9982. On 56
  machines each victim sent 50 heartbeats a second to three others, which agreed within 0.03 s on when it went and 0.13 s on when it
  came back. The real run then scored 0.9972 against 0.9982, and lost its generations in the same places but for one.

## What host faults found in the protocol

All in the simulator: 500 viewers at 2 Mbit/s, and the origin's machine out three times for 7 s.

| `served` | Power lost | Frozen | Cut off |
|---|---|---|---|
| At first | 0.9625 | 0.9918 | 0.9560 |
| The origin holds a keyframe until it has a child | 0.9917 | 0.9918 | 0.9801 |
| The same, after pulls were reworked | 0.9937 | 0.9944 | 0.8963 |
| Viewers start afresh after a gap of over 5.6 s | 0.9942 | 0.9943 | 0.9943 |

A returning origin sent its first keyframe to nobody, which cost everyone two seconds. And after a cut
the swarm tried to fetch all seven seconds that it had missed, and starved what was current.

That left a keyframe that comes within a moment of the origin's return, which [entry 17](17-losing-the-seeds.md)
mends. Fetching a new epoch from its start raised the mean `served` after a restart
from 0.959 to 0.980. We guessed three times that viewers chose the wrong keyframe: asking for manifests
again, asking 25 times, and holding the keyframe 600 ms for more children. None helped and the last did harm.
A trace then showed that they chose the right one, and gave up on it 5.8 s later.
