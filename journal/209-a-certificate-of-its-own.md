# 209: An origin that gets its own certificate

## The problem

The guide took about 31 commands, three servers and four names before anyone saw a picture. Most of them were there for HTTPS: certbot, a hook to
copy each renewed certificate to where the service could read it, and nginx to serve the page on port 443. The result still did not play for a viewer
whose firewall lets out only that port ([journal 210](210-only-port-443.md)).

`swarmcast origin --domain NAME` now does all of it: one name, one port, and a certificate that it gets and renews itself.

## The library

| | `rustls-acme` 0.15 | `instant-acme` 0.8 |
|---|---|---|
| What it does | Everything: orders, the challenge, a cache and the timer | The protocol only |
| Its HTTP client | Its own, on `async-io`, with no way to replace it | A trait with one method |
| Further crates | A second async runtime, a second `rcgen`, `chrono` and `x509-parser` | None of weight: we had `ring`, `rcgen` and `hyper` |

The cap decided it. The origin promises that all it sends is within `--cap`, and only `instant-acme` lets us supply the connection. So `rustls-acme` was read, and not built.
The price is that the timer, the store and the challenge's certificate are ours, in about 400 lines.

The requests go through the same metered TCP stream as the gateway's replies: each segment is paid for before it is written, and the kernel's acknowledgements and resends afterwards.
SYNs and the name's lookup cannot be measured, so each is charged at its worst. One order put **21.5 kB** on the wire, and was counted as **39.2 kB**. Each request has a connection of its own,
which is most of that. Reusing one would save perhaps 15 kB every two months, and is not worth its code.

## The challenge

HTTP-01 needs port 80, so a second listener and a second firewall rule. DNS-01 needs credentials for each provider. TLS-ALPN-01 is answered on the port that we already have,
by showing a different certificate to a client that asks for the protocol `acme-tls/1`. It does not work behind a proxy that ends TLS, but such a proxy has a certificate of its own.

Nothing listens on port 80, so `http://NAME/` gets no answer. Hand out the `https://` address.

## One port for UDP too

The link names one port, for UDP and TCP alike, so `--domain` puts both on 443. A link with two ports would not be read by release 0.2. The cost: a network that blocks only UDP 443, to
stop QUIC, gets no STUN answer from the origin and no UDP path to it. We have not measured how common that is, or how such a viewer fares. At worst it is served over TCP like one with no UDP at all.

## When it fails

A broadcast matters more than its certificate, so no failure stops the origin. Apps go on watching by UDP, and the log and the dashboard say what the authority said and what to check.

- **Renewal begins with a third of the life left,** which is 30 days at Let's Encrypt. We do not ask the authority when to renew (RFC 9773), since Debian 12's Pebble cannot answer
  and the code would be untested. So an early revocation is not noticed: delete `DIR/acme` and restart.
- **Retries wait a minute, doubling to an hour.** Let's Encrypt allows five failed validations at once and five more in each hour. A first wait of 15 s would spend them in four minutes, and
  then someone who had fixed their firewall would be locked out for twelve. Near expiry the wait is at most a quarter of what is left.
- **The chain and its key are one file,** replaced by a rename. A damaged file is a missing one. There is a folder for each authority, so that a certificate from a rehearsal on the staging service is not served for real.
- **Only the account's key is kept.** Asking for a new account with an old key returns the old account, so an authority that has forgotten us needs no special case.

## Tested

`crates/cli/tests/processes/domain.rs` runs Pebble in network namespaces, and has OpenSSL judge the result from behind a firewall.

| Case | Seen |
|---|---|
| A certificate that lasts 60 s, with the authority down when renewal is due | A warning, the old certificate still served, and a new one within seconds of the authority's return. Two viewers, one with only TCP 443, played 329 of 329 and 356 of 356 generations. |
| A forbidden name, and a closed port | Each is explained. The authority is asked once, apps still watch, and `swarmcast check` names the certificate. |
| A restart, with the authority dead | The stored certificate is served, and nothing is asked. |
| A truncated file | A new certificate |

**Let's Encrypt itself has not been tried.** With no certificate on port 443, `swarmcast check` first said that the port was closed, since it tried only HTTPS there. It now tries plain HTTP too.
