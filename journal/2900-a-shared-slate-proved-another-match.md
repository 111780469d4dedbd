# 2900. A shared slate proved another match

**Found by** the fourth outside check. Two matches listed the same slate before kickoff. A page for one, with the other's link, showed the wrong match for all of the time after it.

**The cause.** [One segment that agreed](1952-the-loader-played-another-match.md) with the CDN's proved the swarm for good, wherever it lay.

**The fix.** A segment vouches only for names in the same folder, between the same two discontinuities. One from outside the folder vouches only for whole paths, which mean the same in every stream.

The loader used to wait for the swarm's copy until the last moment, and then fetch the whole from the CDN. To do that after every advertisement would risk a stall each time. It now fetches at once, and compares when the swarm's copy has come.

**The tests** are `web/test/hls-proof.test.js` and `player/shared_slate_proves_another_match.mjs`.

**The cost.** After each discontinuity, a viewer fetches from the CDN until one segment has agreed.

**What is left.** A slate that is the same byte for byte in both matches' own folders, with no discontinuity after it, still passes for proof. To catch that, a player would have to ask the CDN about every segment, or be told the origin's folder, which may hold a token.
