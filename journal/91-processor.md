# Short of processor

**The problem.** Coding and encrypting for children takes the same thread as decoding. A viewer on a busy machine went on offering its
whole uplink, and its own picture suffered with its children's.

**The design.** It is treated as one more limit on upload (`congestion/processor.rs`). The driver says how long it has had work waiting.
After a second that was over three quarters busy, the viewer offers 70% of what it sent. After any other, the limit grows by a quarter.
Children are let go by the usual means, and playing is never limited.

[Entry 604](604-a-wait-that-was-taken-for-a-queue.md) later made the cut wait for a second busy second, and the recovery quicker.

**What "busy" means.** Processor time used would miss the usual case, which is a thread that wants little and is not given it. So a
native driver counts the time that it runs, and any wait that overran its timeout by 10 ms. A page can see neither, and counts how
late its timers fire.

**Measured.** A real viewer that may run for only 10 ms in every 100 goes from forwarding over 2 Mbit/s to under 0.5, plays every
generation, and forwards again afterwards (`crates/cli/tests/processes/lines.rs`).

**What went wrong.** That test began to fail when repairs came to need fewer timers. A wait that ends with a datagram, before a distant
timeout, looks idle however long the datagram lay there. After a datagram the driver now waits at most 10 ms once.

**Not measured.** The page's signal in a starved browser. The simulator has no model of a processor, so no rival was compared, and the
four numbers are first guesses.
