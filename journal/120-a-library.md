# A viewer as a library

## The problem

The command line joined seven types by hand to make a viewer, and some of them were private to it. Its HTTP thread could not be stopped.
An app also meets things that a terminal does not: Wi-Fi gives way to a mobile network, the system suspends it, and bytes cost money.

## The shape

Weighed on paper.

| Design | Against it |
|---|---|
| Async, on the caller's runtime | It ties every embedder to one runtime, and Kotlin and Swift have none of Rust's. A busy executor would also delay our pacing. |
| The caller turns the loop | "Call this often enough" is a rule to remember, and breaking it harms other viewers. |
| **A thread of its own, and a handle** | Callbacks run on our threads. |

Video goes to its callback on a second thread, through the same bounded queue as any player's, so a slow caller misses video and
holds up nobody. The command line now uses the builder, so its tests with real processes cover the library too. What only servers need
moved to `crates/server`. A Cargo feature would have moved no files, but a workspace build turns features on for everyone, so nothing would
have kept the viewer from using it.

## A new network is a new session

A connection can migrate, so we could have kept the viewer and only changed its address. But nearly all that it knows is about the old network:
its NAT, its uplink, its router's port, even its version of IP. So the library leaves and joins again, and a suspension is the same with a wait
between. That costs a join, and in a full swarm the viewer's place. It finds out by looking at its route to the origin every two seconds, or
at once if the app says so.

A new session may start at a keyframe that the last one played. One small filter above the sessions keeps the order, and reports the gap.

## What went wrong

- **IPv6 comes up first.** The test changes a computer's IPv4 address. For a moment it has only IPv6, the viewer joined by that, and it stayed
  IPv6-only for good. It now moves again when IPv4 arrives.
- **Numbers do not order renditions.** The first filter compared generations' numbers all the time. Once renditions numbered theirs apart, it would
  have dropped everything after a switch to a lower one. It now acts only where two sessions meet, and goes by the origin's time.
