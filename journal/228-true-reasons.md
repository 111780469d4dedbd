# 228. One way out, and true reasons

**The problem.** A viewer could leave a swarm in eight places, each with its own sequence of calls. Two gave false reasons. Falling back to HTTP was
reported as having no path, so the page could tell someone on a thin line that their network could reach nobody. Giving up for want of lanes was reported as
being shed or queued, which no tracker had said. A parent that sent a child away always said "not needed".

Writing the sequences side by side showed two that were incomplete. A viewer that was told to upgrade kept its connections, against the specification.
One whose ticket was refused kept its tokens, so an answer that was still on its way could admit it again.

## The design

`Subscription::leave` takes a `Departure` and a time. It changes the tokens, closes every connection, moves the join's state and logs `swarm_left`.
`Underfed` and `NoRoomForPeers` are refusals of their own. A parent's `Close` has one of five new codes, which older releases read as "not needed".

We considered a separate enum for why a viewer left, apart from why it was refused. All but two of its variants would have been the same, so `Departure` wraps `Refusal`.

One decision changed. A newcomer that is underfed now steps down a rendition at once, as a viewer that is watching always did.
The figures are [with the upstream budget's](227-one-upstream-budget.md).

## Still inferred from silence

- **A full parent ignores a handshake,** and the caller logs it as unreachable. A refusal would be a new unauthenticated packet, and for browsers a new signal.
- **The origin says how many lanes it offers, but not that it will offer no more.** A viewer concludes that it is underfed after 4 s, or 12 s if it is watching.
  Its peers' lanes may come at any moment, so some wait is needed whatever the origin says.
- **An overloaded tracker does not answer.** That is its defence.
