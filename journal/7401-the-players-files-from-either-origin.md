# 7401. The player's files, from either origin

**Found by** the outside check of 0.7.0, browser 3 and 4. A page that waited for kick-off failed for good if its origin died, since only the core was ever asked of the standby. And a page hung if its origin went silent while the core was on its way.

**The fix.** Every file, the script too, goes through `PlayerFiles`. A failure turns to the other origin at once.

| To tell a silent origin from a slow line | Judgement |
|---|---|
| A limit on the whole download | It must be short for the one and long for the other. |
| A limit on the time with no bytes | An `import` and a `<script>` show no progress. |
| **Ask the origin for a `HEAD` every 3 s, while a download lasts** | Chosen. The other is used only if that is unanswered for 3 s, and the other's is not. |

No download is cancelled, so a wrong guess costs only bytes. A connection that has died alone gets a rival after 30 s.
If every server has failed, the state is `no-core` as before, so that a fallback begins. But the page now goes on trying, every 3 to 30 s, and starts again once it has the file.

**The cost** is about 1 kB of the page.

**Tests.** `web/test/player-files.test.js`, "a page whose core could not be downloaded plays by itself once it can be", `browser/waiting_page_fails_when_its_origin_dies.mjs` and `browser/page_waits_for_ever_for_a_silent_origin.mjs`.
