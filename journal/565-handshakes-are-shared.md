# 565. One address could take every handshake

**How it showed.** A node answers 128 handshakes a second, or up to 2,048 at an origin. One address that returned its cookies could take them all, and with plain hellos it could take all the bytes for Retries too. Nobody else could then connect to that node.

**The cause.** Both budgets went to whoever asked first, and a flood nearly always does.

**The fix.** `SharedBucket` remembers the prefixes of the last 128 who took from it while it was under half full. The more of those a prefix is, the more it must leave, up to a quarter. So a lighter prefix always goes first, and one that is alone gets the whole rate.

**What it cost.** An office that empties the bucket gets up to a quarter less of its burst.

**What is left.** Hellos with a new forged prefix each still compete for Retries on equal terms.

**Tests.** `one_address_that_returns_its_cookies_cannot_keep_an_honest_dial_out`, and those in `shared_bucket.rs`, which have an office and a storm.
