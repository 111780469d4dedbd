# 4351. A late fetch is raced

## The problem

A viewer on HTTP learnt of trouble only when a fetch timed out, after 3 s, and then went by counts. It left the edge at exactly two failures with no slow fetch before them, so after one slow fetch it never did. After a failure it allowed one fetch, so a second stalled one blocked the retry.

## The rule

A fetch is late 0.6 s after the smoothed time and four deviations, as in RFC 6298. It is then raced at the link's other edge. With one edge, that is first asked for one byte of an object that it has already given. If it answers, the fetch is made again there. If not, the viewer asks for the origin's own port, until a tracker answers.

Real processes on loopback, with a stand-in for the edge. The figure is the app's longest still, in seconds.

| Fault | 0.6 | Now |
|---|---|---|
| One slow fetch, and then silence | 41.8, to the end | 1.6 |
| Two stalled fetches | 5.6 | 0.7 |
| Silence, with room in the cap | 3.5 | 0.2 to 1.6, by its buffer |
| Silence, with a second edge | | 0.9 |
| Closed connections, with either | 0.2 with room in the cap | 0.2 |

## Options

| Option | Verdict |
|---|---|
| Ask for the origin whenever a fetch is late | Not built. A server holds a request for an object that has not been made, so every pause of the encoder and every takeover would send the whole audience to the origin. A probe for an old object tells those from a dead edge. |
| Race at the same edge at once, and leave it if that is late too | Not built. It takes over 2 s, and spends the lease on a dead server. |
| Abort the late fetch, and pay for it at once | Not built. It needs a way to abort in every driver, and on a thin line it throws away a fetch that is nearly done. |
| Leases that hold three objects | Not built. Each place would cost 3% more. Instead, a fetch that is about to be late keeps one object's tokens from the next. |

## The budget

Both fetches are reserved in the same bucket before they begin. The loser stays reserved until it ends, at the size of what the winner brought.

## Wrong guesses

- We kept the old trick of counting "not made yet" as a failure, to allow one fetch at a time. One real failure then made two, and a viewer with a sound second edge stood still for 3.5 s. It is now a flag of its own.
- Late was first twice the smoothed time and 0.6 s. On the lossy, distant paths of `leases_skip_in_a_busy_scene` that raced fetches which were only slow, and `make paired` found `quality` 0.037 lower. Hence the deviation.
- After slow fetches nothing is ever late, so we sent the probe after 1.5 s at the latest. On 60 seeds of that scenario `quality` was 0.349 in 0.6, 0.336 with that probe, and 0.349 without. It is gone.
- Going back to a silent edge after 25 s would cost another still each time. So it is probed first.

## What is left

- A viewer whose fetches have been taking over 2 s learns of a silent edge only by three timeouts, and loses up to 10 s.
- Counts still say when a line is too slow, and when a server that answers with errors is down.
- A pause of the encoder of one to two seconds has each viewer fetch one object twice.
- A page's first fetches are made before the core has loaded, and know only the first edge.
