# 3011. A match's first browser is never fed

**Found by** `web/test/off-air.test.js`, which failed once. It is **not fixed**.

A page is opened just as the encoder connects to `serve`. It plays 12 to 25 generations by HTTP, takes the origin as its parent for all lanes, and then gets no video for at least a minute. A further lease is refused.

With twenty such broadcasts at once, 9 joins of 132 did so, and 10 of 40 at `3dba56ca`. The cause is not traced.
