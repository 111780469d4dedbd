# 1046. Apps fetch a paid stream over TLS on any port

**The problem.** An app chose TLS by the port alone. With `--require-tickets --tls-cert` on port 7350, a counter in the origin's firewall saw its plain `GET` requests. Their addresses hold a secret with which anyone can fetch the stream for minutes.

| Option | Why, or why not |
|---|---|
| Try TLS, and fall back | Whoever is on the path can make the first try fail. |
| Always TLS for a paid stream | A paid origin with no certificate would lose its viewers who have no peers. |
| **The link says so** | Chosen. A viewer already trusts its link, and older apps ignore an option that they do not know. |

A free stream's objects are signed and public, so they stay on plain HTTP, which costs the cap no handshake.

**A wrong guess.** Changing the fetches alone still left a plain `GET`, since an app also opens a WebSocket.

**What is left.** A link from before this change, or an origin with no certificate, still fetches in the clear.

**The test** is `an_app_fetches_a_paid_stream_over_tls_on_any_port`. Its control is the same link without the option.
