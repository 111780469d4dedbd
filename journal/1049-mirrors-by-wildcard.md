# 1049. Mirrors by wildcard

**The problem.** A CDN that redirects each viewer to a server of its own saves nothing [once names have hosts](1041-a-name-has-its-host.md), and a site cannot list every server. `https://*.cdn.example` was accepted as a mirror, and matched nothing.

| Option | Why, or why not |
|---|---|
| Name a segment by the host before the redirect | A viewer who is redirected to a blackout slate would be given the match. |
| **Let the site list a wildcard** | Chosen. The site still vouches for each host. |

The store now files every mirror's segments under one name, so a request no longer has a set of names for each mirror. A mirror that is not a scheme and a host is refused with an example.

**Also.** `attachSwarm` threw for a playlist at a `blob:` or `data:` address, since those have no folder.

**The tests** are in `web/test/hls-store.test.js`. No real browser was put behind a redirecting CDN.
