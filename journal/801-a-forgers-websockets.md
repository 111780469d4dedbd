# 801. A forger's WebSockets counted as many hosts

**How it showed.** With hundreds of WebSockets from one address, a forger of tickets still kept out every buyer in its prefix.

**The cause.** [Each host has a check of its own](573-a-forger-in-a-carriers-prefix.md), and each browser's stand-in address counted as a host. Those cost nothing.

**The fix.** After each tracker message from a browser, the driver tells the tracker that browser's real address, and the tracker counts by that. Browsers whose address it has not been told count as one host for each prefix.
A buyer's first request only fetches a cookie, so its address is known before it needs a check.

**What it cost.** A tracker remembers those addresses for 10 s, and only for prefixes that are wasting checks. A browser behind the forger's own address is now kept out, as an app there already was.

**What is left.** Buyers at the forger's own address. Until their tickets are checked, they and the forger send the same thing from the same place.

**Tests.** `nor_does_a_forger_with_hundreds_of_websockets`, the two after it, and `a_tracker_learns_where_a_tab_that_calls_it_really_is`.
