# 211: The new guide, followed from behind a firewall

[The guide](../docs/broadcaster/guide.md) now goes on air with one machine and five commands, where it took three machines and about 31. This is the record of running it.

## How

A script cut the commands out of the guide and ran them in order, on bare Debian 12 trees in network namespaces, with the `.deb` (built with less optimisation than a release), real certbot, nginx and ffmpeg.
After each step it ran `swarmcast check --strict`, and opened the page in a Chromium behind a router whose nftables rules let out only TCP port 443. The browser checked the certificates.

The stand-ins were Pebble for Let's Encrypt, under that name; a hosts file for DNS; ffmpeg for OBS; and a script for each of `ssh` and `systemctl`. That ran the unit's own command as an unprivileged user whose only capability was to
bind port 443. **The unit has still not been run under systemd.** The `apt-get` lines were run first, outside the namespaces.

## What it took

These are from one run, on a busy machine, with no delay on the network.

| Step | Time |
|---|---|
| Installing the package, with ffmpeg's 245 packages | 41 s |
| From starting the origin to a certificate | 0.8 s |

| After step | First picture in the browser | First video in `check`'s trial with no UDP |
|---|---|---|
| 1. One origin | 3.0 s | 4.6 s |
| 3. A ladder | 2.8 s | 4.6 s |
| 4. An edge | 0.4 s | 2.7 s |
| 5. Tickets | 0.4 s | 2.7 s |
| 6. A standby | 0.4 s | 2.7 s |
| A copy of the page, with the origin stopped | 0.9 s | |

Stopping the origin froze the picture for at most 0.3 s. With no edge, 2.5 s of the first picture's wait is spent trying for a peer before asking the origin for a lease. That is left as it is.

## What it found

- **Step 2 froze the picture for good.** With no edge, a viewer asked the origin for a lease only while it had never played, or while it held one. A restart voids every lease, so a viewer with no UDP never asked again.
  The tests of restarts had all used UDP, and the tests without UDP had no restart. Now a viewer that was last fed over HTTP counts as having no other path.
- **Step 5 failed when pasted as one block.** `systemctl restart` returns before the origin has rewritten its link, so `swarmcast ticket` still took the stream for a free one. The two commands are now apart.
- **The lab did not build for macOS** from Linux, since its allocator wants Apple's headers. It now uses that allocator only on Linux, where the huge pages that it is there for exist.

`web/test/https-only.test.js` keeps two of the set-ups in the test suite: one origin with a restart, in Chromium and Firefox, and an edge with tickets and a standby. The ladder is not in it.
Two more were run once by hand. With a standby and no edge, the picture froze for 0.3 s when the origin was killed. And a Firefox and a Chromium on ordinary home networks exchanged video with the origin's UDP on port 443.

## The demo's counts

The demo counted its own processes, and the dashboard counted whom the origin had admitted, so they disagreed as soon as a browser was opened. The demo now prints the origin's figures.

They disagreed for a second reason, [since fixed](212-counting-every-viewer-once.md): a viewer that changes rendition was counted in both until its old entry lapses. In the demo's first 15 s that makes 30 viewers into as many as 37.
