# 7408. A licence that never came

**Found by** a tester's check of d443cf2e. A request for a licence that was never answered, or was answered with another key, left "Waiting for the picture…" for good. And one 503 was final.

**The fix.** A session counts only once it has a key that was asked for. With none in 10 s, or after a failed connection, a 429 or a 5xx, a new one is made, up to three times. Then the state is `no-key`, as it is at once for any other refusal.

**Tests.** The test of encrypted video in `web/test/cmaf.test.js`, and `clients/player_waits_for_ever_for_a_licence.mjs`.
