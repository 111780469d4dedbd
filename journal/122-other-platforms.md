# Five platforms from one Debian machine

## Choices

| For the compilers | Against it |
|---|---|
| A build machine of each kind | A release could be made only on a forge, and checked only there. |
| Containers with cross toolchains | They need a container engine, and Apple's SDK may not be put in one. |
| **Zig for Linux and macOS, MinGW for Windows** | Nothing may link one of Apple's frameworks. |

Zig also links against glibc 2.28, so the Linux program does not need a system as new as the one that built it. Where rustup cannot fetch a target's
library, Debian's Rust builds it from source.

Windows gets the viewer alone. The origin's promises rest on `fsync`, file modes, process groups and Linux's TCP counters, and we would not claim them on a system
that we cannot test.

## What stood in the way

- **`aws-lc-sys`** ([85](85-one-copy-of-the-cryptography.md)).
- **`netdev`**, which we used only to find the router, links Objective-C and SystemConfiguration on macOS. `getifs` reads the routing table instead.
- **Wine** refuses `IPV6_V6ONLY` on an IPv4 socket, which `quinn-udp` asks about. We first blamed ECN, and took a newer `quinn-udp` that tolerates its absence. That
  changed nothing. The socket now falls back to one datagram at a time on any stack that refuses.
- **That upgrade broke dual-stack origins**, and was on the main branch for a few commits before we ran the tests with routers. It turns on receive timestamps, and
  its control buffer has no room for one beside both families' destination addresses. Servers now turn timestamps off. Viewers turned out to
  [want them](123-fewer-wake-ups.md).

## Where the tests are

A cold `make dist` builds Rust's library and ours five times, which takes over an hour of processor. So Wine, QEMU and the bare Debian are in `make dist-test`, which the release
workflow runs, and only Kotlin is in `make test`. The price is that a change can break the Windows build unnoticed until then.
