# 1040. RTMPS is the way in

**The problem.** The README's command listened for plain RTMP on every address. The stream key crosses in the clear, and whoever showed it last publishes, so anyone on the encoder's path could have their own video signed.

| Option | Why, or why not |
|---|---|
| Recommend SRT | It hides the key, but [its video can be altered](561-the-encoders-path.md). It stays allowed, and that flaw stays listed. |
| Recommend a tunnel | It was recommended already. The default was still the unsafe way. |
| A TLS proxy inside the origin, in front of the RTMP port | Not built. Every caller would come from loopback, which loses the fair shares among prefixes, and the proxy's buffer would hide when bytes arrived. |
| **TLS beneath each connection of the same listener** | Chosen. rustls does no I/O of its own, so the table, the meters and the dating of input are unchanged. |

**The design.** A client's hello is parsed, and then waits for a turn as RTMP's own handshake does. So strangers get ten signatures a second at most, and a chain longer than 3 kB holds up the next turn in proportion.
An encoder needs two turns, and so connects 0.1 s later. The listener asks the gateway's store for a certificate at each handshake, so renewals needed no code, and leave a connected encoder alone.
Plain RTMP beyond loopback now needs `--trust-input-network`, as UDP does.

**The encoder must verify.** ffmpeg 5.1 does so only with `-tls_verify 1`. We doubted that the option would pass through the `tee` and `fifo` muxers of the guide's command for two origins. It does: under another name, that command refused the origin.

**What is left.** An encoder that does not verify can be led to another server, and the origin cannot know. Until `--domain` has its first certificate, no encoder can connect.

**Two smaller leaks.** Compose had the key on a command line, which any local user can read. It now sets `SWARMCAST_INPUT_KEY`. And the printed `watch` command quoted only paid links, though a standby and an edge also make an `&`.

**Tests.** `crates/cli/tests/processes/rtmps.rs` compares every picture across a renewal, and flips one bit on the path: in the handshake nothing is published, and halfway through the video only the genuine pictures before it.
`an_encoder_verifies_the_domains_certificate_over_rtmps` uses a real ACME server. `make obs-test` now has OBS 29 publish over RTMPS.
