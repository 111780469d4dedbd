# 724. A viewer that changed rendition could leave its lease running

**How it showed.** In one run of the audit's `ladder` broadcast, an office stepped down as a full edge came back from an outage, and then played nothing for 20 s.

**The cause.** A viewer did not give back a lease that it had just stopped using or was renewing, not even as it left that rendition. The origin counted the lease for up to 25 s more, and a full edge has no room for a second.
We inferred that this is what befell that office, from the edge's log and the length of the wait. The fault itself is shown by the test.

**The fix.** A viewer that has a place always gives its lease back when it leaves a rendition.

**The cost.** None that we measured.

**What is left.** That message is sent once, so over UDP it can be lost. And a viewer may still [step down needlessly](727-three-faults-of-leases-that-stay.md#a-step-down-for-nothing) when the edge fails, since the origin's refusal names the lowest rendition.

**Test.** `a_viewer_that_changes_rendition_gives_its_lease_back_even_while_that_is_being_renewed`, in `viewer/tests/edge.rs`.
