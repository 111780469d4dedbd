# A wire format that can change

## The problem

Installed viewers, and players on other people's sites, make mixed versions certain. Version 0.1 had no room for any: all 16 kinds
of message were taken, lists ran to the end of a message, an unknown flag made a manifest malformed, and a mismatch was a silent timeout.

## The encoding

Weighed on paper; only the last was built.

| Design | Against it |
|---|---|
| Protocol Buffers or CBOR | A tag on each of the status's dozen fields, in every packet: about 1% more on the wire. Neither is canonical, which signatures need. |
| `postcard` or another serde format | No way to skip an unknown field, and no bit fields. |
| A new version for each change | Every node must carry the parser of every version. |
| **A packed fixed part, then tag-length-value fields** | Our own 800 lines of format code. |

The extension area takes no bytes while it is empty, so the status is still 17 bytes, now with 32 kinds each way. A message is
declared once. Its parser, its writer and its table in the specification all come from that declaration.

Signed structs keep their extension fields as the bytes that were signed. Otherwise an old viewer would forward a new manifest without
them, and be banned for a bad signature. A message of an unknown kind still counts in the loss estimate, or novelty would look like congestion.

## Who may say "please upgrade"

A tracker's refusal is in the clear, so obeying it would let anyone on the path turn viewers away. It only makes the viewer ask for
the time, and the origin's signature on the time covers its versions. An old viewer is told within 100 ms in the test, and a forger who sends a
hundred refusals for each request changes nothing.

## A seed in place of coefficients: built, and taken out

The target for wire cost is 1.20, and we stood at 1.22. A packet lists up to 32 coefficients, 2.5% of its bytes. A sender that holds
the whole generation can choose them, so it can send a 3-byte seed, as RFC 8681 does. That is 2701ec4, measured on top of 684a538:

| Wire cost, seeds 1 and 2 | Listed | Seeded |
|---|---|---|
| `club` | 1.2172, 1.2241 | 1.2158, 1.2181 |
| `calm` | 1.2219, 1.2230 | 1.2204, 1.2209 |
| `lossy` | 1.3294, 1.3179 | 1.3282, 1.3150 |
| `tight`, seed 1 | 1.2517 | 1.2486 |

It saves 0.001 to 0.006, and nothing else moved beyond noise. We had hoped for most of the 0.03 that coefficients cost. But a recoder's
coefficients follow from what it holds, and in a mesh that forwards before it has decoded, nearly every packet is a recoder's. That
does not pay for a second layout and a generator that every implementation must match. It would in a swarm that verified before forwarding.

## The vectors

Hand-written vectors would rot while messages change daily. `make spec` keeps each vector that still parses, and draws a new one from
the round-trip tests' strategies for any that does not. So they catch a change, but not a mistake that was there from the start. Against
that, the handshake, a sealed packet, the manifest's signature, the coded packet and the lanes were each reproduced once in Python,
with other libraries.
