# 1603. A reserve in each part of nginx's limits

Beside four addresses that flooded an edge of 50 Mbit/s, an honest one was served 88% of its requests. In 0.4.0 [it had all of them](802-a-reserve-at-the-edge.md).

The top 2% of nginx's burst is kept for each address's first few requests, which at that budget is 7.8. [Splitting the limits into parts](1300-two-requests-a-second.md) halved that. But a flooder has its first few in every part, so four of them could fill a part's reserve at once.

| Option | Its cost to the steady rate, by arithmetic |
|---|---|
| The whole reserve in each part (not built) | 7% with four parts, and 35% with sixteen |
| **At least 8 in each part, or the whole reserve if that is less** | Up to 3.3%, and nothing from about 200 Mbit/s with four parts |

A full reserve has room again after one request's time, so under a large budget it does little harm. We chose the second, and the honest address was then served all of its requests.
