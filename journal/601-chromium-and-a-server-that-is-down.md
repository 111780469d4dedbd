# Chromium, and a server that is down

**How it showed.** After a long outage, Chromium waited up to 6.9 s between tries, where viewers should resume within 5.

**The cause.** Chromium delays each WebSocket by 1 to 5 s once 16 have failed lately. The player gives a socket up after 4 s, and that counts as one more failure.

**The fix.** [Firefox's remedy](380-firefox-and-a-server-that-is-down.md) now serves every browser: it asks by `fetch` whether the server is back. Outside Firefox a socket is still tried every 32 s.
A socket that is given up counts as failed. If the page's Content Security Policy refuses the `fetch`, the player sees that and goes back to sockets, so such a site no longer waits for up to 128 s.

In one run of the script, the longest wait was 1.3 s.

**The cost.** One more request from each browser as a server comes back. Behind a proxy that passes `/signal` but not `/status`, Chromium may be up to 32 s late.

**The tests.** `web/test/refusals.test.js`, and `audit/cases/browser/chromium_is_slow_to_try_again.mjs`.
