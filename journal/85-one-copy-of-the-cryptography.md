# One copy of the cryptography, and no aws-lc

## The problem

The program linked `ring` and `aws-lc`, two versions each of ChaCha20-Poly1305 and SHA-2, and three of HMAC. `aws-lc-sys` also stopped
`cargo check` for Apple and Android targets, so no app could embed a viewer.

## Choices

| For DTLS and TLS | Against it |
|---|---|
| `aws-lc` for everything | It is what blocks the other platforms. |
| Our own `ring` provider for `dimpl` | Ten traits of glue around keys and nonces, to be audited by nobody. |
| **`dimpl`'s RustCrypto provider, and `ring` for `rustls`** | Two families remain. |

Noise and Ed25519 already needed RustCrypto, and a newer `snow` and `ed25519-dalek` share their versions with `dimpl`. `ring` stays for
the stream's own packets, where the portable cipher took a third of a busy origin's time ([32](32-cost.md)). We did not measure what
DTLS lost by the change.

`rustls` marks its `ring` provider deprecated, since it has no post-quantum key exchange. What passes over that TLS is a public page and
signalling, and a post-quantum share would add 1.1 kB to every join, under the origin's cap.

One duplicate is left. `stun_codec` keeps an older `hmac` and `digest` for ICE's SHA-1, and the two other STUN crates that we looked at bring
their own too. `deny.toml` now fails the tests if `aws-lc-sys`, or a second copy of a cipher or a curve, comes back.
