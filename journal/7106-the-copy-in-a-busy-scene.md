# 7106. The copy in a busy scene

**Found by** the outside check of 0.7.0, `ailing` 1. With a cap of 14 Mbit/s and scenes of 3, a pair's apps fell 7 s behind when a relay was slowed, and a lone origin's 3 s.

**Cause.** The copy was sure of all that *essential* seeding left, which with an edge is a bare copy at the declared rate.

**Fix.** While the scene is over 1.1 times the usual rate, the copy is sure only of that usual rate, and leaves each swarm `unlent_copies` of the scene. Catching up, and backfill's 3%, wait for the swarm's growth. Outside busy scenes nothing changes, so a queue of viewers cannot stop backfill for good.

**What was measured** is the worst median delay in the script's first scene, before this change, on cores that were shared. [Only manifests crossed](6302-only-manifests-cross.md), and the ledger gave the copy about 0.5 Mbit/s.

| | With an edge | With none |
|---|---|---|
| A pair | 4.5 and 5.4 s | 3.3 s |
| A lone origin | 2.5 and 3.3 s | 1.9 s |
| A lone origin with 0.6 Mbit/s less | 2.6 and 3.9 s | 2.2 s |

So the copy's share explains only part of what is left. Twice the edge's budget changed nothing. The rest is not traced. After the change, the machine was too busy for the script's control to pass.

**Test.** `in_a_busy_scene_the_copy_catches_up_only_on_what_a_swarm_does_not_need`.

**It costs** a standby's log that lags in a scene which fills the cap, if the log crosses whole. At such a cap the copy of saved input gets 3% at most, and falls behind until viewers leave.
