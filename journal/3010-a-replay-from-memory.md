# 3010. An expired ticket played the replay from memory

**Found by** the seventh outside check.

After the end, a seek played up to five minutes that the page had got while its ticket was good.

**Cause.** Only the core and a lease test a ticket. The core has gone by then, and memory needs no lease.

**Fix.** After the end, a seek in a paid stream asks for one lease anyway.

**Test.** `player/expired_ticket_replays_from_memory.mjs`.

**The eighth outside check** found the same at the end of a pause. Every start of old video now asks. The test is `player/expired_ticket_resumes_a_pause_from_memory.mjs`.
