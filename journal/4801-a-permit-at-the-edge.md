# 4801. A permit at the edge

## The problem

nginx knew callers only by their addresses. So an object's address, passed on, fed as many as the budget would, and four addresses that knew one name had an office refused.

## What was chosen

A lease comes with a *permit*: a name, and its signature. nginx checks that with `secure_link`, and limits each name across all addresses and connections. All requests with no good permit share one allowance.

| Question | Choice | Why |
|---|---|---|
| Where does it go? | The header `Accept` | See below. |
| What is the name? | A keyed hash of the viewer's address and `holder` | A renewal, or a move to another tracker, then brings no fresh allowance. No table is needed. |
| What is allowed? | 4 requests a second, and 30 at once | A stream takes at most two, and a viewer may race every fetch. nginx cannot count bytes across connections. |
| And where the edge keeps objects small? | Ten times that, for names that begin with `f` | Only the origin knows that a stream then needs more. |

## Where it goes

| Option | Verdict |
|---|---|
| In the query | It was the plan. But Cloudflare, Fastly and Varnish have the query in the cache's key by default, and the guide says to leave their defaults. Every request would become a miss, at the first match after an upgrade. |
| In the query, once the edge has said that it checks permits | The first crowd, and a standby's, would have none. And a CDN in front of our nginx would still miss. |
| A header of our own | A page would need a preflight for each object. |
| **`Accept`** | Browsers send it with no preflight, no cache keys on it, and an address that is copied has no permit at all. |

## The page

Each address has 24 requests for scripts at once, and 12 a minute. Beyond those, all addresses share one limit, which is the budget again at 300 kB a request.

A limit for all with no such first few would let two addresses take the page from everyone. A limit over ten seconds would refuse an honest crowd: 40,000 browsers in 90 s take 1.4 Gbit/s, and may need far less video. So ten minutes of it may come at once.

## Paid matches

Under `serve`, a paid match is given room for those who wait before any free one is. That alone changes little, since a place is never taken back and strangers come first. So paid matches that are on air also keep a quarter of the edge free.

## What was measured

On real nginx, 200 addresses that share one permit get 31 requests through, and so do 200 with forged ones. An office with 20 leases then has all of its 200.

| Real processes, one run each | Result |
|---|---|
| Four flooders with one lease each, beside an office that takes a third of a 50 Mbit/s edge | 90% of the office's requests were served, where 95% are wanted. Eight streams and five are all that nginx allows there. |
| The same with twenty leases each | 68% |
| Eight buyers who come after a rush to a free match | All got in |

## What is left

- **A permit outlasts its lease,** so a caller that takes many leases and gives them back has many allowances. The limits for each address still hold it.
  A date in the permit would not help, since leases can be taken afresh as fast. It would also stop all viewers at an edge whose clock is wrong. The cure is for a lease to count against the budget, or against its ticket, for as long as its permit works.
- HLS players and old video show no permit.
- **A lease still counts as 1.39 streams.** That is 1.03 for catching up, 0.12 for its burst, 12% for HTTP and retransmissions, and 8% for repairs. nginx limits requests and not bytes, so it lets none of those go.
