# Links: Noise NK in 22 bytes, cheap enough to simulate

## The problem

A viewer may ban a neighbour only if nobody else could have sent the bad packet, so links must be
authenticated. Three things constrain how. A newcomer dials a dozen suppliers before it can upload,
so round trips matter. Every header byte is paid on each packet. And the simulator must run the same
link code for 400,000 nodes. The format is in [docs/spec/connections.md](../docs/spec/connections.md).

## Choices

Only the chosen design was built. The figures for the others are arithmetic, not measurements.

| Question | Chosen | Passed over |
|---|---|---|
| Handshake | Noise NK: one round trip, 67 + 77 bytes | IK proves a dialler's key, which anyone can mint, for two more X25519 operations at each end. QUIC pads its first packet to 1,200 bytes and brings a congestion controller for each connection. |
| Overhead | 22 bytes, 1.7% of a full packet | WireGuard's layout takes 32. A 16-bit counter would lose its place after 32,768 missed packets. |
| Transport | `snow`'s keys, used with `chacha20poly1305` | `snow`'s own transport copies each packet and cannot cover the header, so a Message could be turned into a Close. |
| Proof of address | The first message; a cookie only under load | A cookie every time adds a round trip to every dial. |
| Moving | A challenge to the new address | Following the newest packet lets a peer aim a stream at anyone with one forged source. |
| Stand-in tag | 4 bytes carried, 12 charged | With none carried, an old link's packets would be accepted by the link that reuses its index. |

**A token for each address.** Naming a dial by its index or ephemeral key looks sufficient, and is
not. A supplier could forge a punch from a victim, take the hello that arrives at its true address,
and forge the answer from the victim too; the viewer would then talk to the victim. So each address
tried has its own random token, and the link goes where the echoed token went. For the same reason
a supplier does not repeat an answer to a second address.

**Retries have a budget.** They are cheap to compute, but 50,000 a second are 18 Mbit/s, more than a
small origin's whole cap. They get 4% of it, and new answers another 4%. The price is that under such
a flood few honest dials get their cookie. Current viewers come first.

**Five hellos in two seconds.** At 5% loss each way a try fails 9.75% of the time, so five fail about
once in 110,000 dials. Waiting longer on a dead peer costs more than dialling another.

## Measurements

One core of a shared machine, release build, three runs. Two nodes echo one message, so **caches are
warm**; a large simulation will be slower.

| | Noise | Stand-in |
|---|---|---|
| Receive one message and send one, 1,230 bytes | 6.2 µs | |
| The same, short (16 bytes; 48 for the stand-in) | 2.6 µs | 32–33 ns |
| Answer a hello | 185–193 µs | 25 ns |
| Memory for a link | 128 bytes | 64 bytes |

The stand-in signature checks 72 bytes in 15–17 ns. At the limit of 2,048 handshakes a second, an
origin spends 0.4 of a core on them.

In virtual time, with a 40 ms round trip and 5% loss, 1,000 of 1,000 dials finish: at least 85% in
40 ms and at least 97% in 290 ms. Under 50,000 forged hellos a second, an origin capped at 12 Mbit/s
spends at most 8.1% of its cap on replies.

## What was wrong

The first tests all passed at once, which showed little. Of 19 faults then planted by hand in the link
code, they missed 6, among them unlimited handshakes for anyone holding a cookie, and an id leaked by
each hello that failed to decrypt. Each of the 6 has a test now, and all 19 are caught.
