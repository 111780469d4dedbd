# Room for a busy scene, and who may give it away

**The problem.** Promise 4 says that newcomers never harm those already watching. In the audit, 30 viewers with 400 kbit/s of upload came during a quiet passage, about 20 were let in,
and the busy passage that followed cost everyone a sixth of the stream. [Remembering busy passages](217-a-steady-price.md) was meant to cure that, and changed nothing.

## The standby said yes

We first blamed the size of the reserve, and raised it. The same number got in. The origin's own figures then showed why: it had admitted the right number and queued the rest, and four seconds
later its audience grew by twelve all the same.

A queued viewer asks each tracker in turn, and any one's yes is final. A passive standby has a tracker too. But it signs nothing, so it had noted nothing about the stream. It kept no reserve, and
it priced its own cap at the rate of the moment, which in a quiet passage made it four times as large. The origin let in 4 of the crowd, and the standby 23.

The standby now follows its feed as if it were signing it. That also gives it a price and a history on the day that it takes over. We set aside forbidding it to admit anyone, since a viewer
who cannot reach the origin must still be able to join.

| Shortened copies of the audit, on real programs | Let in, of 30 | Those already watching played |
|---|---|---|
| A larger reserve | 21, 20 | 75%, 84% |
| And the standby keeps it too | 19, 20 | 93%, 89% |
| **And prices its cap alike** | 13, 11 | **100%, 100%** |

No simulation had shown this, since none had a standby, a swinging rate and too large a crowd together.

## A scene that nobody has seen

History cannot foresee the first long busy scene. We simulated 18 homes and the same crowd, a minute into a stream with a swing of 0.3, and counted the runs in which the homes lost over 1%.

| | Runs that harm the homes | `served` | Elsewhere |
|---|---|---|---|
| Reserve for what has been seen | 13 of 300 | 0.78 | |
| Shed the newest as soon as the scene outruns the swarm (`7e3dcac8`) | 5 of 300 | 0.78 | `few-swinging.toml` missed promise 3 in 22 runs of 100, for 3 |
| Reserve for what the swing suggests, against every newcomer | 0 of 96 | 0.73 | Latecomers queued in a soak test that has room for them |
| **The same, in proportion to what the newcomer takes beyond what it brings** | 1 of 200 | 0.74 | `few-swinging.toml` unchanged |

We expected shedding to win, since it costs nothing until the scene comes. But most scenes end before the buffers do, and a viewer who is shed has lost more than one who waits a scene out.
A first version shed on the tracker's word alone. Viewers who saw no shortage stayed, uncounted, so more were let in and the homes did worse.

The chosen rule then harmed the homes in none of 300 new seeds. It has a price: a group of latecomers waits too long in 107 of the soak's 5,000 swarms, where it did in 73.

**With an edge it backfired.** Those whom it kept out of the swarm lived on the edge alone, and skipped there. Of 355 drawn swarms with an edge, 19 missed promise 3, for 12 without the rule.
`world-ladder.toml` served 0.982 to 0.992. An edge that has room can make up for a busy scene itself, so the rule now applies only without one: 13 of 355, and 0.996.

**What is left.** A separate tracker knows nothing of the stream, and keeps no such reserve. With one, up to 7 more of this crowd got in.
