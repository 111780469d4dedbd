# 229. The edge's client changes nothing but itself

**The problem.** `EdgeClient::update` took the flow, the mesh and the host, all mutably. It played generations, changed the tracker's tokens and set
the join's state, from three files. To know what HTTP could do to a viewer one had to read all 1,200 lines.

| Option | Outcome |
|---|---|
| Make the edge one more source for the repair planner | Not built. The edge knows objects and not generations, and a viewer with no parents has no manifests to plan by. |
| A trait that the subscription implements | Not built. It narrows the calls, but they could still come at any depth. |
| **Facts in, actions out,** as between a role and its driver | Chosen |

The client is shown an `Outlook`, which it cannot change, and queues `EdgeAction`s. There are seven, and one `match` carries them out.
Responses are taken one at a time, because each is verified against what the one before has delivered.

In the same step the viewer lost the right to change a subscription's flow and mesh, and can only read them. `PlayoutController`, a wrapper
that passed half of its calls straight on, was folded into `Playout`. Reports were identical on fixed seeds, in six scenarios.

## What it did not buy

Lines. Naming the facts and the actions takes more than borrowing everything did. We searched the core for items with no user and for repeated
runs of six lines, and found none worth deleting. What is left to remove is mechanisms, and that takes measurement and not tidying.
