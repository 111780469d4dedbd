# 560. UDP input signed forged packets

**How it showed.** With `--input udp://` on a public address and `--input-from`, a stranger forged the encoder's address and tried each source port once. A viewer played its packet under the origin's signature.

**The cause.** MPEG-TS over UDP has no key, and `--input-from` checks only what a sender says of itself. Naming the encoder also silenced the dashboard's warning, so the operator had reason to think the input safe.

**The fix.** The origin refuses to start with `udp://` on any address but loopback, unless it is given `--trust-input-network`. A private address needs the flag too, because a cloud's NAT passes the internet's datagrams on to it.

Filtering cannot do instead. A forger can set its TTL, and can send every value of the continuity counter.

**What it cost.** A studio that sends UDP across its own network must add the flag once. With it, whoever can get a datagram to the port can have video signed, and so can any user of the machine on loopback.

**Tests.** `crates/cli/tests/processes/bad_input.rs`, and `audit/cases/security/udp_input_signs_a_strangers_video.py`, which now counts that refusal as a pass.
