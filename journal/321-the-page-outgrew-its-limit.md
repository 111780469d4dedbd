# 321. The page outgrew its limit

**How it showed.** With the fixes for the bugs of 0.3, the page was 409 kB gzipped, and `make web` allows 400. No one change was to blame.

**The fix.** The crates `proto`, `wire` and `web` are built for the browser at `opt-level = "z"`, and no longer at `"s"`. The page is then 389 kB.
`web` and `wire` alone would have saved only about 10 kB. The codec is still built for speed.

**Test.** `make web` fails over the limit.
