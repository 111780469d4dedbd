# Kotlin and Swift get an address, not bytes

## Choices

Weighed on paper.

| To give an app its video | Against it |
|---|---|
| A callback with bytes | ExoPlayer would need a data source, and AVPlayer takes media only by HTTP. |
| **A local HLS address** | A few seconds more delay, and any app on the device can read it. The endless response is there too, for ExoPlayer. |

UniFFI generates both languages from one small crate. A C header would have left each app to write its own glue for errors, threads and lifetimes.

`metered` is the one option with no default. A library cannot tell without each system's own API. If it assumed "no", an app that forgot would
spend its users' data. If it assumed "yes", such an app would starve the swarm, and nobody would notice.

The address stays the same across a pause, so an app keeps its player. In the test, one ffmpeg plays on from the same playlist after the viewer has left
the swarm and joined again.

## What we could not check

We had no Android or iOS SDK, and no Swift compiler. The Kotlin binding runs on a desktop JVM; [the table](../docs/viewer/platforms.md) has the rest.
Reopening the local port after iOS has taken a suspended app's sockets is written from Apple's description, and has never met that case.
