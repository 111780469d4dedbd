# 4503. Objects across terms

**The problem.** Two terms can make different objects of the same generations, and a cache keeps the first that it gets. Yet a crowd on the edge must follow a takeover without calling anybody.

| Option | Verdict |
|---|---|
| Name objects by the epoch | The first form. An address could have two contents. |
| Name them by the term, and ask for a successor | [Successors](1363-a-lease-outlives-its-run.md) had a key and a search of their own, and two runs could answer one name differently. |
| Name them by the term, and redirect | Every driver would have to follow redirects, which the core could not see. Not built. |
| **Name them by the term, and answer 410 with the next term** | Chosen. |

An address means the object on its term's chain. Keys go by the epoch, so a lease outlasts a term. The same answer leads to a new epoch, with its first keys, for those who can name the last one's final objects. A restarted origin reads those back from its log.

A cache tries the other origin only after 1 s, since an origin may hold a request for 0.75 s. That left an app standing still for 0.9 s. So after 300 ms it asks once for the same object in the lowest term that the other origin could take. That goes straight to the other, which holds it until it has taken over. All viewers ask under the same name, so the cache asks once. The still is then 0.2 s, simulated.

A wrong guess: that the lease would need no renewal. The standby keeps room for the places that it has not seen, so holders still show theirs, each at its turn.
