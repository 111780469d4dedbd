# 1931. A second withdrawal of consent was ignored

**Found by** the outside check of 0.5.0, player 4. After a script had set `player.peers`, setting the attribute to `none` again did nothing.

**The cause.** The element ignored an attribute whose text was unchanged.

**The fix.** `peers`, `max-bitrate` and `diagnostics`, which a script can also set, are applied every time.

**The test** is in `web/test/renewal.test.js`, beside `player/withdrawal_of_consent_is_ignored.mjs`.
