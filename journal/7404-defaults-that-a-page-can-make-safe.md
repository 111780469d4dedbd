# 7404. Defaults that a page can make safe

**Found by** the outside check of 0.7.0, as two warnings that stood in for safe defaults: peers see each viewer's address unasked, and Safari and Firefox upload on mobile data.

| A page can tell | So by default |
|---|---|
| That the browser sends Global Privacy Control | It uses no peers, unless the site or `?peers=` has chosen a mode. |
| That it is on a phone whose browser does not report the network | It counts as on mobile data. The player starts with upload off, which the viewer can change, and the loader stays out. |

| A page cannot tell | So |
|---|---|
| Whether any other viewer minds their address being seen | That is still the site's to ask. Starting everyone with no peers would leave an origin with its 500 viewers. |
| That an iPhone is on Wi-Fi | Its upload is lost unless the viewer turns it on. |
| That an iPad, which calls itself a Mac, or a tethered computer is on mobile data | It uploads, and says so. |

**The cost** has not been measured, since it depends on the audience. Each viewer with that signal takes a whole stream from the servers, or waits, and iPhones take from the swarm without giving.

**Tests.** `web/test/defaults.test.js`.
