# 7407. Firefox remembers a failed import

**Found by** a tester's check of d443cf2e. In the npm build, one failed request for the core, mpegts.js or the rewinder was final in Firefox, however often the site loaded the link again.

The script tag's build adds a query to each repeat. A bundler chooses the address, so that build does not know it. **But the error names it,** so the module is imported again from there, with a query.
Safari's error has no address, so there a failure is still the browser's to forget.

**Tests.** The last in `web/test/player-files.test.js`, and `clients/bundled_player_never_recovers_from_a_failed_download.mjs`.
