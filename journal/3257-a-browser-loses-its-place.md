# 3257. A browser loses its place to a slow edge

**Not fixed.** In two runs of the audit's `ailing`, a Firefox with no UDP was queued for about two minutes after the edge had been slow for 15 s. Apps with no UDP came back, and so did a Firefox that wanted no peers.
Each time it showed `queued` for 2 s, `waiting` for 10 s, and then `queued` for good, while the origin counted it as refused a lease.

**A wrong guess.** A viewer whose fetches fail no longer counts as living on a lease, and so leaves a spare tracker after 10 to 15 s. Keeping it there made no difference in the second run, so we took that out.

**To try next.** The 10 s may be a lease on the origin's own port. Its place on the edge may then be judged by that lease, or be held under its last socket's address.
