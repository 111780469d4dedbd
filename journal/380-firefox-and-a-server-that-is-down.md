# Firefox, and a server that is down

**How it showed.** After an outage of 78 s, Firefox's picture came back 39 s after the origin did. An app took 1.5 s.

**The cause.** The player opened a WebSocket twice a second, and Firefox delays each by half as much again as the last that failed.

**The fix.** After two failures Firefox asks for `/status` with `fetch`, which has no such delay, and opens a socket once that is answered. Any answer of ours will do, even a tracker's 404.
In case only the `fetch` is forbidden, a socket is still tried after 4 s, then 8 s, and so on up to 128 s. After an outage of 70 s the picture came back in 1.3 s, in one run.

Chromium is left as it was. Its own delay does not grow beyond a few seconds: it waited up to 6.9 s between tries.

**The cost.** One more request from each Firefox as a server comes back. On a site whose policy allows `wss:` but not `https:` to a server, Firefox may be as late as the outage was long, up to 128 s.

**The tests.** `web/test/refusals.test.js`, and `audit/cases/browser/firefox_returns_late_after_origin_outage.mjs`.
