# Another match in the same player

**How it showed.** A page called `hls.loadSource` with another match, whose address differed only by host or query. The loader went on giving it the first match, in 58 of 60 looks.

**The cause.** The loader compared only the playlists' paths, and the two packagers named their segments alike.

**The fix.** It compares the whole address, and leaves the swarm on any change. All 60 looks then showed the second match.

**The cost.** A site that loads a new address only to renew a token, or to change CDN, must call `attachSwarm` again. The loader cannot tell that from a change of match.

**The tests.** `web/test/addresses.test.js`, and `audit/cases/browser/hls_other_stream_gets_first_streams_video.mjs`.
