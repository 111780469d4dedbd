# 1113. A browser that changes network

**How it showed.** When its machine moved to another network, Chromium stood still for 4 s and skipped as much. An app lost a few pictures.

**The cause,** from a trace. The player ran dry at 2.0 s. At 2.4 s the core gave its parents up, and called them again on the same dead links, which is right after an outage. At 5.5 s it asked a tracker, and 0.1 s later it played.

| Option | Result |
|---|---|
| Listen for `online`, `navigator.connection` or ICE's state | We had expected one of them to tell. The first two never fired, and ICE said `disconnected` after 6.8 s |
| Go to a tracker at any silence | Not built. Every short outage would cost a handshake and a dozen new links |
| **Ask STUN after 0.7 s of silence** | One request |

If the answer gives a new address, the links are dead. So are they if it comes at once while three or more parents stay silent, as when only the local network has changed.
The tab then drops its links, spares and sockets, and asks a tracker. It keeps what it had half received, and fetches what it missed.

In `browser/browser_stands_still_at_a_change_of_network.mjs`, one run each, the picture stood still for 4.1 s before and 0.2 s after, with no skip.
That path has no delay. Over a real one, about eight round trips come out of the player's 2 s.
