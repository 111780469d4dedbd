# A ticket is shown once, and exchanged for a pass

## The problem

On a paid stream every viewer is a server, so every viewer must check tickets. It cannot trust its wall
clock, and it is a stranger to those whose tickets it checks.

## Choices

These were weighed on paper; only the last was built.

| Design | Against it |
|---|---|
| A shared secret in the link | It never expires, and one leak opens the stream to all. |
| Show the JWT to every supplier | One paying viewer could collect its children's tickets and publish them. Every viewer and browser would parse JSON from strangers, and need the issuers' keys and the date. |
| A pass bound to the viewer's address | A browser reaches the origin and its neighbours from different addresses, and phones move. |
| **A pass bound to a fresh key** | One more round trip to join, and two signature checks for each link. |

JWT with EdDSA is what a web backend can already make, and needs no cryptography that we lacked. We read it
with `base64` and `serde_json`, not a JWT library, because the core may not read a clock and must take
one algorithm only. The signature is checked first, so JSON from a stranger is never parsed.

The pass rides inside messages that are sent anyway: every postcard to a tracker, and a link's
reports until the supplier speaks. Sent apart, it could be lost or overtaken, and a restarted tracker would have to
ask for it. It also carries the origin's date, and the same pass with one bit set makes a [relay](61-relays.md).

## Measured

`club.toml`, seed 1, with and without `tickets = true`, on two versions of the core:

| | `served` | Join, median | `wire_cost` |
|---|---|---|---|
| Free | 0.9996, 0.9982 | 1.27, 1.34 s | 1.214, 1.226 |
| Paid | 0.9992, 0.9988 | 1.36, 1.48 s | 1.215, 1.226 |

The `ticket` fuzz target ran 46 million inputs, in three runs that add up to ten and a half minutes, and found nothing.
Tickets from PyJWT and from Node's `crypto` are accepted, the latter by tabs in Chromium.

Not measured: the origin's processor under a paid storm of 4,400 joins a second, since the simulator
stands in for signatures. Each join costs it one check and one signature, and more checks for each further issuer's
key. It shares one thread with the stream, so tickets and passes are limited to 6,000 a second.
