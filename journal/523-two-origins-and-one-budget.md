# 523. Two parted origins each granted the edge's whole budget

**How it showed.** When an origin and its standby could not hear each other and both broadcast, viewers could draw twice the budget.

**The cause.** Each took the other for dead. Neither can know better, so any fix must hold something back from a survivor whose partner really has died.

| Option | Against |
|---|---|
| Each admits newcomers up to half of the budget | One may already have granted all of it, which makes one and a half. A survivor with a full edge would let it drain to half |
| Each gives out half of what was free, and never reuses an old place | A survivor with a full edge would let it drain to nothing |
| **Each has the old places whose holders come to it, and half of what was free** | A survivor cannot use the other half of what was free |

**The fix.** Heartbeats say what the places on the edge come to. An origin that does not hear its partner grants no more than its share, by the last row. A place from before is renewed in any case.
After a takeover from a dead origin, nearly all holders come to the standby, so a full edge stays nearly full.

**The cost.** While the other origin is down, or has never been started, up to half of the budget is not granted. If you know that it is down, raise the budget on air.

**Its limits.** A viewer that renews with both origins is counted by both. If the stream's rate rises during a parting, the places that each already has rise with it, within the whole budget.

**Tests.** `two_origins_that_are_parted_grant_no_more_than_the_edges_budget_between_them` in `hostile`, and those about a parting and a standby in `edge/tests/places.rs`.
