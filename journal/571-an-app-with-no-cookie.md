# 571. An app that can show no cookie

**How it showed.** We found it by reading. After [entry 562](562-a-cookie-for-offers.md), an app of 0.3 could call no browser. Trackers still named browsers to it, and each call timed out with no word of why. Releases that share a version are promised to share a swarm.

**The cause.** Such an app ignores the request for a cookie. Nor can it be told: the only message about releases that it shows makes it stop watching.

**The fix.** A tracker passes on an offer that has no cookie if all of these hold.

- It named that browser to that address in the last 8 to 16 s. Only a caller that has proved its address is named parents.
- The offer is a repeat, at least 0.8 s after the first. A newer app has shown a cookie by then, which cancels the naming.
- It takes out every candidate, so the browser checks only the address that the offer came from, and never its LAN.

So a forger must guess whom a real viewer has just been told to call. It can then have that browser send that viewer its ration of checks, or spoil that one call of an app of 0.3.

In one run with a real Chromium, an app from before the cookie connected after 1.2 s and was fed. Our first version forgot the offer each time that the browser was named again, and that app gave up after 7 s.

**What it cost.** An app of 0.3 takes 1.2 s longer to call a browser. It cannot use its LAN or its other version of IP for that, nor a newer app as the go-between. A tracker parses each reply that it sends by UDP, and remembers up to 65,536 namings.

| Other options | Why not |
|---|---|
| A new version of the protocol | Every app of 0.3 would stop, even in a swarm of apps. |
| Name no browsers to such an app | It would have no parents in a swarm of browsers. |

**Test.** `an_app_that_knows_of_no_cookies_can_call_a_tab_that_the_tracker_has_named_to_it`.
