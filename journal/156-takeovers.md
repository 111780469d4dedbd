# 156. What the audit found at a takeover

All figures are from [the audit's](155-auditing-match-day.md) real processes, Chromium and nginx, on emulated links with 5% loss, unless they say otherwise. Keyframes are 1 s apart.

| Seen | Cause | Mend | Afterwards |
|---|---|---|---|
| **A tab showed a picture 10 to 17 s old,** for up to 2.5 s, when video came again after an outage | The page reckoned a picture's age back from the newest in the buffer, but CMAF's gaps are closed on the timeline. So the old picture seemed new, and was uncovered | It remembers where each gap is | The oldest is 7.4 s |
| **A viewer on the edge played 3 s again,** when a split audience was rejoined | A keyframe that came by HTTP was started at without the check of dates that parents' keyframes get | The same check for both | No repeat |
| Viewers on the edge got new video 7 to 10 s after a takeover, and once 18 s | With no parents they hear no manifests. They waited for three fetches to time out, and then for a tracker's next answer | After 1.2 s of silence they ask the other origin for a lease, and follow it if its epoch is later | 4.0 to 4.7 s, most of it their delay: they stand still for 2.4 s at most |
| One tab froze for 3.1, 3.2 and 4.3 s, in three runs, always at the same takeover | It had been the child of that origin before it was killed. Its data channel still seemed open, so for about 30 s all that it sent there was lost, requests for the time too | While a channel to an origin is silent, a tab uses its WebSocket. If that brings an invitation, it calls afresh | 0.2 s |
| Some homes got nothing for 6.2 to 6.7 s after a split | The new epoch's first generations never came whole, and a past that was asked for is waited for until its deadline | In a new epoch it is waited for only 1.5 s longer than generations usually take | 2.5 s |

**Asking the other origin.** A request for the time would have been smaller, but its answer replaces the viewer's clock, even with an older epoch's. A request
for peers has admission's side effects. A lease names the epoch, and is what the viewer needs next. In the lab, over four seeds, tabs with no UDP were frozen
for 13 to 18% of a 45 s run before, and 0 to 0.4% after; apps for 9 to 14%, and then 3.5 to 7.7%.

**The silent channel.** Hanging up after 2 s of silence would have been simpler. But an origin that only pauses would then lose all its tabs, just when it has a backlog to seed.
The lab never showed this fault, since its tabs prefer an open WebSocket to a channel, and the real ones did the opposite.

**Left as it is.** Parting the two origins makes them change places once, though the audience can hear both. That costs up to a keyframe interval.
While both broadcast, each grants the edge's whole budget, and only nginx's own limit holds the sum.
