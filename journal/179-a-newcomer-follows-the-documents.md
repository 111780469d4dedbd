# 179: A newcomer follows the documents

## How

Someone who had written none of it built the packages, and did what the documents say. The set-up was sealed network namespaces, with Pebble under Let's Encrypt's name, certificates that
lasted seven minutes, and real ffmpeg, nginx, Chromium and Firefox. The `.deb` was unpacked and not installed, and shell commands stood in for systemd, `ssh` and certbot. Screenshots were looked at for each step.

## What held

| Tried | Seen |
|---|---|
| Each set-up in the guide, from a network that lets out only TCP port 443 | Both browsers played in all five. When the origin was stopped beside a standby, the longest gap between frames was 82 ms. |
| Certificates | One was renewed seven times on air, and a name that led nowhere was refused with the authority's reason. |
| CEA-608, WebVTT, two languages, SCTE-35 and `emsg`, through a ladder | All arrived. The change of language was checked by its pitch in Chromium. Firefox had no sound device. |
| No peers, under a packet capture | Neither browser exchanged a packet with another viewer, before agreeing or after withdrawing. The longest gap at either change was 77 ms. |
| A fallback for a server that is down and for a browser with no WebAssembly, the keyboard, `axe`, the demo, the lab and the documents' search | As described |

## What failed without a word, or with the wrong one

| Fault | Why no test saw it | Now |
|---|---|---|
| A page with an old key fetched video for ever, and blamed the viewer's network | Bad links had only been malformed ones | It asks `/status`, and says that the link is for another broadcast |
| With `https:` missing from a site's policy, a viewer with no peers waited for ever | The test's viewers all had peers | It names what to allow |
| With four menus, the full-screen button was pushed out of a player 900 pixels wide | Screens were 375 or 1,280 wide | The bar wraps |
| In Firefox the video was a nameless stop for the Tab key | The keyboard was tested in Chromium | It is skipped |
| A ladder dropped a file's `emsg` cues, and captions in CEA-708 alone reached no browser | Warnings came from lists of tracks, and neither is a track | Both are warned of |
| With no input, `swarmcast check` advised raising the cap | While there is no video, everyone is told to wait | It says that only if others are getting video |
| Apps could not change their consent, and Kotlin and Swift could not refuse it | | They have `setPeers` |

In an app, agreeing keeps the session and its lease, and only begins to use UDP, so nothing is skipped. Withdrawing starts a new session on a new socket. That can pause the video, but former peers are left with a port that is closed.

## Left as it is

- `swarmcast watch` with an old key does not say so. It points to `swarmcast check`, which does.
- Each further language adds 64 kbit/s to a rendition, but not to its declared rate. On a rendition of 250 kbit/s that brought the warning `over_declared_rate`, whose advice does not fit.
- Firefox plays even when a policy lacks `blob:` in `media-src`, so a site that is tried only there will fail in Chromium. There the player says why.
