# 1285. Words that outlast their speaker

A second reader found five faults in `serve` and the separate trackers, all by reading.

**A deletion could erase another recording.** One server deletes `derby`. The other, from an old disk or in a partition, makes a `derby` with the same id. They meet, the deletion wins, and the new folder went.
Each creation now draws a number. A record holds a set of them, since two that meet while open are one stream, and a later deletion must take both folders. A deleted record takes no more from one that is not.
A folder lists every creation that has run in it, and goes only if the deletion names them all. The new match still ends: the id gives the keys, and both servers must come to the same link when each is asked for the same match.

**A dead tracker's part of the edge went to other streams** while its leases still ran. `demand_on_edge` now counts it until they have run out. Viewers who move are counted twice for that long, up to the whole budget.

**A withdrawn tracker's last report stood for ten minutes,** since the report itself said how long its leases were. That is now cut to `max_lease`, which makes 31 s in all, and a refusal drops its claims on the cap at once.
Its claim on the edge stays for those 31 s, since an honest tracker whose key expires has real leases there.

Reports are cut to the budget only in what a stream asks of the pool, and not as they arrive. After a budget is lowered, an honest report exceeds it, and that is how places come to be cut.
Nor would it stop a thief, whose claim to the whole budget still leaves the sum too high. That is known issue 1285.

**A forged `NeedsKey` silenced a tracker.** No origin says it to one that has a key, so such a tracker ignores it. One with no key must still believe it, or it would let viewers into a stream that has become paid.

**A shop's ticket for every stream named the key that opens the directory.** The API now gives an audience from which nothing follows. Relays' tickets keep the server's key, which their link holds anyway.
A ticket with a bad signature costs one more check.

**Tests.** Three that [had become weaker](1270-a-second-reading-of-the-changed-tests.md) are restored: the listener hears calls to trackers and must forge something, memory is measured with no tracker too, and three scenarios expect their former floors on `served`.
