# 1504. HLS players at trackers

With [the lost datagrams](1503-control-datagrams-with-no-tag.md) fixed, nginx asks the trackers about players by default. Beside 23 players the origin answers 1.0 requests a second, none about a player. Alone it answers 3.0 to 3.5.
Two more faults had to go first. All runs are of `hls_players_keep_to_the_budget.py`, on a very busy machine.

## The first to come were refused

A tracker's share grows only once it has refused someone. That player slept 0.5 s before trying again, and later arrivals took the new room. One of the first ten of a crowd was refused in six runs of six.
Newcomers now wait in order, for up to a second, and only the first in line is tried again. None of the first ten was refused in six runs.

In one of those the case still said so. It read the players' errors after it had stopped nginx, whose log showed no such refusal. It now reads them before.

## A tracker's death

While the origin held these leases, losing a tracker cost players nothing, so it still must not. The case now fills the budget with 26 players, and kills and restarts each of two trackers in turn.

| | Players lost, in each run |
|---|---|
| As it was | 11 |
| While the origin says that some tracker is lost, any server takes a player's tag for a place. A tracker with no room answers 404, so nginx goes on to the one that holds the lease. | 4, 3, 7, 7, 7 |
| **And a player from elsewhere may go on for 4 s with no lease** | 0, 0, 0 |

We had expected the second row to be enough. But the origin takes 1.5 s to miss a tracker. Players who asked in that time fell through to the origin and got places there, and 10 s later took second ones at the other tracker. The last to move found none.
The price of the third row is that a player who has lost its place plays for up to 4 s more at each server.

## nginx forgot the second server's answer

Its log showed players who had been passed on being asked about every 2 s, and not every 10. nginx holds a 404's `no-store` against the next server's answer too.
So a 404 that our nginx will pass over now has no such header. The same goes for playlists while the first origin stands by, which we did not measure.

## What is left

With trackers, seven players who came at once on one ticket were cut to four, and not five. That was seen once before these changes, and in one of six runs after. Once they were cut to three.
The code shows how. Each of a ticket's two keepers allows the first five addresses that it hears of, and an address needs both. Of seven that come within a round trip, as few as three are on both lists.
It takes a ticket that is over its limit, and never lets in too many. Having only the first keeper decide would cure it, but a keeper that has restarted would then allow five more.
