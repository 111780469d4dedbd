# 2705. A link pins the origin's key

**Found by** the outside check of 0.5.0, by reading. With no trusted certificate, apps fetched a paid stream by plain HTTP, and a listener could fetch it with the addresses that it read.

| Option | Against it |
|---|---|
| Always TLS for a paid link, proved by the stream's key | An app would play nothing from a 0.5 origin, or through a plain reverse proxy. `serve` would need a certificate for each match. |
| Pin the operator's certificate | [A renewal breaks the link](1048-origins-that-lack-a-certificate-or-a-privilege.md), and a standby has another. |
| **Pin the certificate that an edge is shown** | Links are 37 characters longer. |

Only the last was built. That certificate follows from the stream's key, or the server's, so a standby has the same one and it is never renewed. Only objects go by it: what a WebSocket carries of a paid stream is sealed already, and trackers lack that key.

**Tests.** `listener_fetches_what_an_app_fetches.py`, and `app_fetches_from_an_origin_with_another_key.py` for a false server.

**The cost.** A TLS handshake for each such connection, from the cap. A plain reverse proxy must be named.

**What stays.** Plain pages, plain edges, plain proxies, and older links.

**Two faults of this fix.** Under `serve`, each match's page kept the server's link, since the text to replace had gained a pin. `matches.test.js` found that, and it is mended.
A second reading found that an app with a pinned link cannot fetch from a server of 0.5.0. Falling back to plain HTTP would let anyone on the path undo the pin, so that is an upgrade step.
