# The two origins are alike

**The problem.** Either origin may broadcast for hours, but everything around them still treated the first as *the* origin. An attack from outside found three cases.

| Case | Before | After |
|---|---|---|
| The standby is rebuilt at a new address, and takes over | Nothing for 54 s of 60: viewers looked only the first name up again | Nothing for 2.5 s |
| The first origin's name has gone with its machine | A newcomer exits with an error | It plays after 0.9 s |
| HLS through nginx, after a takeover | 0 of 8 playlists, while `swarmcast check` passed | 8 of 8, and `check` asks for one |

## Names

A viewer now keeps both names, and looks both up again when no video has come for 2 s. A name that cannot be found gets a placeholder address, so that it can be filled in later.

Our first fix tried the second name when the first had failed. The drill still failed, and so did its mirror image, which we had added only as a control:
with the *standby's* name gone, a newcomer played nothing for 5 s, even in the old code. A resolver that gets no answer takes seconds to say so. Both names are now looked up at once,
and when one has been found the other gets half a second more.

A rebuilt origin also took the broadcast from its healthy partner, whose heartbeats were still going to the old address. An origin now answers a genuine heartbeat
where it came from as well, once for each, so the newcomer hears it before any name has been looked up.

## HLS

There were three faults, of which the attack showed only the first.

1. nginx asked only the first origin.
2. A passive origin went on serving its last playlist, which never changed. To nginx that was a good answer.
3. Segments were numbered from the epoch's count, which follows the clock at a restart. But a takeover's count is only one above the last, so an hour into a broadcast the numbers would have gone back by thousands.
   They now come from the clock when the run begins.

A playlist's address does not say which origin made it, as an object's does, so nginx must try both.

| Option (argued; only the last was built) | Why not |
|---|---|
| The passive origin fetches from the active one | It does nothing when the first origin is the one that died, and it spends the passive one's cap |
| nginx asks the first, and the second if that fails | When the first machine is gone, every request waits 2 s for a connection, which is all that a low-latency player has in hand |
| Both are in one upstream, and one that fails is left out for a while | A stranger who makes the active origin time out once has it left out, and then nobody is served |
| **The same, with each listed again as a backup** | A failure changes only the order in which they are asked |

The passive origin answers an edge with 404, which nginx passes to the next server without counting it as a failure. If both say so, as they may for a moment,
nginx answers 503, since hls.js gives up for good on a 404. A player that asks the passive origin directly is redirected.

With the origin's link cut, stock hls.js showed new video after 8.6 s. Most of that is waiting: for nginx to give up on the dead connection, and for the four segments that a new playlist needs.

**Not covered.** nginx 1.22 looks names up only when it loads. While a partition leaves both origins active and the edge reaches both, its playlists alternate between them.

## Drills

The audit's attacks all run against one shape of broadcast, and its long broadcasts take minutes. These faults need other shapes, so [`audit/drills/`](../audit/drills) lets each set up its own,
in under a minute. Of its first nine, eight fail on `2105f67`. The ninth moves the first origin, which worked before, and is there to keep the two alike.
