# 4501. One leader

**The problem.** After a false takeover or a healed cut, two origins write one epoch. Viewers move to the highest term, which is the standby's even if it has two viewers and the origin has all the rest.

| Option | Verdict |
|---|---|
| The higher term wins | It needs no count, but moves the larger audience to the smaller's branch. |
| Each compares both counts, and the smaller gives way | Their counts are 20 ms apart, so both could give way, or neither. Not built. |
| The lower decides, after staying ahead for 0.5 s | Meant to let a short false takeover settle by itself. But 6 viewers against 2 all moved to the higher term within 0.4 s of a cut's end, so the lower never won. |
| **The lower decides at the first heartbeat** | Chosen. |

If it has more followers, it takes a term above the other's, and names that one in `outranks`. The other then gives way without counting, so there is at most one step, and the highest term is always the leader's. Viewers and logs need know no more.

Followers are the swarm's size times the share of children that report our term, plus recent requests for leases. Leases themselves are no evidence, since they last two minutes at an origin that has been paused. For 2 s after a standstill an origin counts none.

Three things went wrong on the way:

- One viewer's word of a higher term could come before the first heartbeat, and settle the matter. It now counts only once no heartbeat has come for 120 ms.
- An origin with a choked uplink still has the most followers. So a standby that takes over for a reason that it has seen says `outranks` from the start.
- An origin that restarted within 130 ms found both waiting, and began an epoch as the standby began a term. A standby now says that it has the log, and goes on as soon as it hears of the restart.

**A viewer can be faster than a heartbeat.** An origin that was shown a higher term, while its partner's last word was that it stood by, took that for the term of a lost run and outranked it. On real processes a new term's first manifest often came first, so an origin with no feed or a hung disk won the lead back, and viewers lost 34 to 68 pictures. It now waits for a heartbeat that was sent after it saw the manifest.
