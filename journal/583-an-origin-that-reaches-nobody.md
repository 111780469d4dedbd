# 583. An origin whose video reaches nobody

**How it showed.** The origin's uplink carried 400 kbit/s of a stream of 1 Mbit/s, and viewers played next to nothing beside a healthy standby. If only the standby could reach the origin, they stayed dark for good.

**The cause.** The standby judged the origin by what it had made durable, and not by what got out.

**The fix.** An origin that reaches nobody cannot tell that from having no audience, so it only reports, and the standby decides. Each heartbeat has two more flags.

| The origin says | When | The standby counts it while |
|---|---|---|
| `feeds_no_swarm` | It hears no child. Or most of its children, one for each prefix and two at least, show heavy loss or a queue of 0.5 s, and under 1.5 copies of the stream get through | It hears children of its own |
| `is_deserted` | It hears no child, and has not been asked for a lease in 26 s | It is being asked for leases |

It takes over once that has been so for 3 s more than it has not. A line with a deep queue soon loses all its children, and at first that ended the verdict too early. It now stands until a child says otherwise.

Viewers may lie, and the two origins may share one slow line. So each such change makes both four times as patient, up to 13 minutes, until there has been none for an hour.

At first, an origin that had lost its place by standing still counted that as such a change, and the line was measured against a quiet passage.
Now only an origin that was running and had a feed counts one, and copies are of the stream's usual rate.

An origin of 0.3 sets neither flag, so it is not replaced for these reasons.

**The cost.** Those who hold most of the origin's slots, or who are its only swarm, can have the two change places: after 3 s, 12 s, 48 s and so on. Each change loses up to a keyframe interval.
A second real fault within the hour is borne for 12 s. An audience with no peers waits about 30 s for a takeover from an origin that it cannot reach.

**What is left.** With no swarm, nobody tells the origin that its HTTP alone is slow or blocked, but see [journal 743](743-an-origin-whose-http-fails.md). Nor does a lone child's word count.

**The tests** are in `crates/proto/tests/hostile/failover_delivery.rs`, with `audit/cases/storage/slow_uplink_no_takeover.py`.
