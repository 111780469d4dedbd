# 6300. A renewal's last chance

**The problem.** A lease is renewed 1.5 s before its end, and an unanswered request was repeated after 1, 2 and 4 s. So two losses in a row stopped a viewer on HTTP for 1.5 s, and three for 5.5 s. At 5% loss each way, that is one renewal in 100 and one in 1,000. [Two of 2,100 drawn takeovers](5054-the-targets-of-terms.md) ended so.

| Option | Verdict |
|---|---|
| Renew earlier | Not built. Leases may last only 5 s, so every tracker would answer far more renewals. |
| Repeat every second, as at a separate tracker | Not built. Two losses would still outlast the lease. |
| Never back off | Not built. Those who have no place would keep an overloaded origin down. |
| **In a lease's last 3 s, ask every other round trip, from 0.3 to 1 s. Back off from its end.** | Chosen. |

A near holder now asks six times by the end of its lease, and once more within a second. A still of 4 s needs eight losses in a row.

**The cost** is up to five more requests from each holder to a server that answers none. One that answers slowly is asked no more often than before, once its round trip is known to be over 0.5 s.

## Results

All 10,000 drawn takeovers were run, with the changes of 6301 to 6304 too. None repeated or reissued anything, and in 9,999 everybody was playing at the end. Those changes redraw every seed, so it is the rate that counts, and not that 799 and 2014 now pass.

Seed 7605 fails for another reason. The origin restarts within 0.2 s, and the two are parted for 1 s soon after. The viewer on HTTP stops fetching 2.6 s after they meet again, is told that it is queued, and gets a lease 9 s after its last fetch.
