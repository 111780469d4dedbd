# 184. Watching with no peers

**The problem.** A site that must ask before it shows a viewer's address to strangers had nowhere to start. With upload off, parents still saw the address.

**Options.** We built the last. The others were ruled out by reading the code, and not run.

| Option | Why not |
|---|---|
| Hide WebRTC from the core, as in a browser that lacks it | The viewer still asks for parents, and is admitted and listed before its calls fail. Nor can it be undone on air. |
| Play the site's HLS until the viewer agrees | It needs a second stream, keeps none of the promises, and the picture jumps at the switch. |
| Say that the NAT is blocked, and let the tracker refuse a path | Privacy would rest on what the tracker decides, and the refusal invites the viewer to connect to the origin by ICE. |
| **A flag on the viewer's host, which replaces discovery** | |

With the flag off, the viewer never sends a `PeerRequest`, which is the only message that makes a tracker introduce it, and `may_contact` is false for every address.
The edge client already fetches whatever is overdue, so with no parents it fetches everything. Agreeing only starts discovery: the lease runs on until parents feed the viewer, just as after a quick start.
That is why the switch needed no code of its own to be free of a gap.

**What I had not foreseen.** My first plan was to send trackers nothing at all. But a viewer learns of renditions only from a tracker's answer, so it could have neither stepped down nor offered a menu.
It now sends the origin an `Announce` marked `no_peers` every 10 s. That makes no entry, removes any old one, and gives the dashboard its playback. The first run then showed no renditions for 10 s,
because the viewer had come before the stream. So it asks four times as often until it plays.

A page makes spare peer connections ahead of need, each of which calls STUN, and probes for IPv6 when it has no path. Both had to stop. The page also checks consent itself whenever it makes a connection,
since the worker hears of a withdrawal a moment later.

**Measured,** in one run of `web/test/consent.test.js` with Chromium, on the origin's own port:

| | |
|---|---|
| Parties in the browser's capture | The origin and the site by TCP, and Chromium's own DNS and multicast |
| Parties in the app's capture | The origin by TCP |
| Longest time between looks at a moving screen, which are about 200 ms apart | 234 ms on agreeing, 235 ms on withdrawing |
| Generations skipped | 0 and 0 |

In the default mode, the reports of `few.toml` and `building.toml` on seed 1 are the same before and after, but for time and memory used.

**Left.** A withdrawal is told only to the origin, so a separate tracker keeps the entry until it lapses. Apps choose their mode at the start. Kotlin and Swift have no `none`.
