# 910. A viewer was queued by the origin beside a sound edge

**How it showed.** In one run of the audit's `ailing` broadcast, the origin's processor was starved for 15 s. Both viewers with no UDP were told that their connections were too slow, and stopped for 10 s.
They were then queued for 20 s more, until the standby took over for another reason. The edge had room for most of that time.

**The cause.** A viewer whose fetches from the edge fail takes a lease on the origin's own port, and then asks for no other for 25 s. It kept to that even when the origin refused it.
The record does not say which server a viewer asked for, so we inferred this from the times, and then showed it in a test.

**The fix.** After a refusal it asks for the edge again.

**The cost.** If the edge is still down, it finds that out by two more failed fetches.

**What is left.** A starved origin makes both fetches and answers slow, [just as a full line does](542-a-slow-server-is-not-a-slow-line.md). So such a viewer can still blame its own connection, and stop for 10 s.

**The test** is `a_viewer_that_loses_its_room_at_the_origin_goes_back_to_an_edge_that_has_recovered`, in `crates/proto/src/viewer/tests/edge.rs`.

## Another miss of the same check

In the next run, on an idle machine, the check that everyone resumes gave 11.1 s after the slow uplink. That was one viewer, behind a symmetric NAT and with three parents, which skipped five generations.
The standby had taken over 25 s earlier, and the viewer had been 2 s behind since. It fell behind in the next busy scene, while the origin was at its cap and the edge's budget was spent.
That is the known shortage of such viewers, and not a slow recovery.
