# 722. The edge's reserve was counted twice

**How it showed.** In the audit's `ailing` broadcast, on a loaded machine, a browser with no UDP started late, was refused a lease, and waited for minutes. The edge had a place for it.

**The cause.** Newcomers must leave a reserve, from which leases are raised in a busy scene. Once they had been raised, a newcomer had to leave room for the raises and for the reserve as well.
The budget there is just enough for five, so one raise kept the fifth out, and a raise lasts for up to 25 s. [A network's third](528-one-network-and-the-edge.md) was not the cause: each of those viewers has a network of its own.

We found this by arithmetic and in the simulator. The audit's record does not say why a lease was refused.

**The fix.** Raises are counted as a part of the reserve. No more places are given than before, and the budget still holds in every window.

**The cost.** In a busy scene, a newcomer may take room that repairs would have had. Leases for repairs can still keep it waiting, since those who are watching come first.

**Test.** `leases_that_a_busy_scene_has_raised_keep_out_nobody_for_whom_there_is_a_place`, in `edge/tests/places.rs`.
