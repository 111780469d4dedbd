# 321. The page outgrew its limit

**How it showed.** With the fixes for the bugs of 0.3, the page was 409 kB gzipped, and `make web` allows 400. No one change was to blame.

**The fix.** The crates `proto`, `wire` and `web` are built for the browser at `opt-level = "z"`, and no longer at `"s"`. The page is then 389 kB.
`web` and `wire` alone would have saved only about 10 kB. The codec is still built for speed.

**What it costs.** In one run of each, with three tabs on a busy machine, a tab's worker took 0.074 of a core against 0.065, and the whole browser 0.42 against 0.37. Some of that may be noise.

**Test.** `make web` fails over the limit.
