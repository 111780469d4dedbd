# 198. The simulator's stand-ins, behind one interface

A simulation replaces Ed25519 with a checksum, and carries 8 bytes of each block. The two choices were a `Fidelity`, which
[rode in `Params`](69-params-and-diagnostics.md) and from there was a field or an argument in 27 files of the core. A product has only ever one
value for it. Four functions existed twice, once with the argument and once without (`mint` and `mint_with`, `is_signed_by` and `verify`).

## Options

Only the last was built. The others were judged by reading the places where it was used.

| Option | What the roles would still carry |
|---|---|
| A type parameter | The same 27 files, and longer signatures |
| A `Verifier` that holds the stream's key and the fidelity | One argument in place of two. The decoder and the prober, which check no signature, would need one too. |
| Keys that know their scheme | Nothing for signatures. But a generation's layout would depend on a key, which only a simulator could explain. |
| **A thread enters a fidelity** | Nothing |

## The choice

`Fidelity::enter` sets a thread-local value until its guard is dropped. It exists only with the `simulation` feature; without
that, `Fidelity::current()` is a constant. Four places ask: signing, verifying, a generation's layout and the probe's filler.

The price is ambient state in a core that otherwise has none. We accept it because the value is fixed for a whole run and
decides nothing. A thread that forgets to enter rejects every manifest, so the mistake cannot pass unseen. The simulator's workers
inherit the value in one place, `sim/lockstep.rs`.

Reports were identical in eight runs: native viewers, browsers, a ladder, a paid stream with an edge, a failover, attackers, relays, and
whole payloads.

## What is left

`Net::send_truncated` and the `omitted` count in the outbox remain, since the network must be charged for the bytes that are left out.
