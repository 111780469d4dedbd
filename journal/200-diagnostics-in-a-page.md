# 200. Diagnostics in a page

The core logs why it does things, and a native viewer prints that with `SWARMCAST_LOG`. In a browser the same events were made and then cleared
with the outbox, so most of an audience could say only that the picture had stopped.

| Question | Choice | Why |
|---|---|---|
| Fields or text? | The event's name, and its `Debug` text | It is what the native log prints, and a new event needs no more code. JSON fields would need a serialiser for every type in an event, and would read as a promise that they are stable. |
| Always on? | Off until asked | The record names neighbours' addresses. The price is that a problem must happen again once it is on. |
| Where is it kept? | In the page, by the player | The worker ends with each session, and a failed session is the one that people want to report. |
| Which entries? | The first 1,000 and the last 4,000 | A plain ring would lose the join, which is the commonest question. |
| Dropped packets? | Only at `trace` | A peer can cause any number, and would push out the rest. The native log uses the same test, `Diagnostic::is_per_packet`. |
| How does a viewer get it? | `?diagnostics` on the page shows a button that saves a file | A phone has no console. |

The alternatives were not built. Formatting the events made the gzipped module 3.2 kB larger, about 1%.

The page adds what the core cannot know: the states that it showed, and the generations that it skipped. It does not yet record why ICE failed for a peer.
