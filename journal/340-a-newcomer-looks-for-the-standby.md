# A newcomer with no peers looks for the standby

**How it showed.** After any takeover, a viewer who came with `peers=none` never got a picture: 0% in 44 s, whether the first origin was dead or standing by.
That is the mode in which [sites are told to start](../docs/privacy.md).

**The cause.** Such a viewer asks only the origin that it takes for active, which begins as the primary. It asked the other when fetches *stopped*, and so never if none had begun.
The pause between those requests also grew without limit: after five minutes with no stream it was 75 s.

**The fix.** A viewer that has had nothing yet counts its silence from the first request that went unanswered, or was told that there is no stream. A full origin has a stream, so
those who queue leave the standby alone. The pause stops growing at 4 s, and a cookie from the passive origin has the request repeated at once.

**The cost.** Such a newcomer waits about 1.5 s longer than one who finds the primary active. Before a broadcast, each viewer who waits for a lease asks the standby too, every 4 s.

**The tests** are the first two in `crates/proto/tests/hostile/no_peers.rs`, one in `web/test/standby.test.js`, and `audit/cases/storage/no_peers_newcomer_never_finds_standby.py`.
