# 1065. Several caches in one network

## The problem

[One copy for a crowd](1061-any-cdn-as-the-edge.md) took any three waiting requests from one network for a cache that had stopped merging.
But a site may have several caches, all private addresses count as one network, and viewers often ask just before an object is made.

## The change

A cache stops merging only after an answer that it cannot keep. So a crowd now counts only within 5 s of telling that network that an object had not been made.

Four merging caches, twelve viewers and no stall, for 20 s, one run each:

| Origin | Copies | Refusals | Longest wait, s |
|---|---|---|---|
| 0.4.0 | 136 | 0 | 0.2 |
| Any three are a crowd | 137 | 34 | 0.2 |
| **Only after a refusal** | 140 | 0 | 0.2 |

We had expected the refusals to stop pictures. They did not, and only wasted requests.

Two options were not built. Counting by address would miss a site that calls from many. Remembering refusals by object would let a viewer fill the table with names far ahead.
After a stall, separate caches in one network can still wait half a second for each other.
