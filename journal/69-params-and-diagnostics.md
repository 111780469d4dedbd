# Tunables are data, and the core says why

## The problem

The core had about 330 policy constants, a fifth of them in the file that claimed to hold them all. Trying a rival value took a
rebuild. And it logged nothing: one child that lied about loss could zero its parent's upload estimate, and all that an operator
would have seen is "supply is short".

These choices were weighed on paper. Only the last of each table was built.

## Tunables

| Design | Against it |
|---|---|
| Constants, in one file | A rebuild for each trial, and two variants cannot run from one binary. |
| A global that the lab sets | Ambient state in a core that has none, and a test could not mix two releases in one swarm. |
| A copy in each node | The final has 400,000 nodes, and is bound by cache misses. |
| **A `&'static Params` in each configuration** | A load through a pointer where there was a constant. |

The `params!` macro keeps a field, its default and its reason on adjacent lines. `sim --set a.b=v` overrides one, and
`scripts/sweep.py` compares variants. Products cannot change them: there is still one set of defaults.

The simulator's stand-ins for signatures and payloads ride in the same struct, behind the core's `simulation` feature. Until then
every configuration had a `fidelity` field, and every `send` an `omitted` argument, that a product had to fill in with "real" and 0.
A type parameter would have been tidier still, and would have spread over 22 files.

What kind of machine a viewer runs on is not a tunable but a `Profile`, chosen once. A page used to have to call `in_tab()` on two objects.

## Diagnostics

| Design | Against it |
|---|---|
| `tracing` macros in the core | A global subscriber cannot tell 400,000 simulated nodes apart without a span for each call, it adds to a browser's download, and tests would match strings. |
| Counters alone | They say that parents time out, but not which, nor what came before. |
| **Typed events in the outbox** | Each needs a variant. |

An event goes out the way a datagram does, so it needs no clock and no I/O. Nothing is logged for a packet that is accepted. The
lab counts events and prints one viewer's (`sim --story HOST`). The real driver counts them for `/metrics` and hands them to `tracing`.

Events that a stranger can cause with one datagram are at `trace`, below those about peers, so that `debug` stays readable in a
flood. Lines pass through a bounded queue, and are dropped before the network thread would wait for a terminal.

We kept our own formatting layer over `tracing-subscriber`. Its JSON has other keys than those that we had documented, and its text
cannot share a terminal with a status line that is redrawn.
