# 3003. A paused viewer never learned that the link had resumed

**Found by** the seventh outside check.

25 s into an origin's next run, the timeline still said that the broadcast was over, and `goLive()` did nothing.

**Cause.** After 1943, only leases told of that, and a paused viewer asks for none.

**Fix.** Every viewer whose broadcast is over asks `/status`, as only those in the state `ended` did. Once that says `live`, it asks for one lease. So viewers of a replay now make a small request every 2 s at first, and every 30 s after five minutes.

**Test.** `player/paused_viewer_cannot_return_to_a_resumed_broadcast.mjs`.
