# 3451. An HLS player's place follows it

**Found by** the seventh outside check. When nginx could not reach a tracker that the origins still heard, 4 or 5 of 8 televisions were told `full` in mid-play.

**Cause.** An app shows its place to the next server, and [that frees its room at the last](2750-a-place-brings-its-room.md). An HLS player has nothing to show, so it needed a second place until its first lapsed. The same happened when players went back to a tracker that had restarted.

| Option | Verdict |
|---|---|
| Let it play with no lease until the first has lapsed | Not built. Anyone who had once been let in could pass the budget for 25 s, and not 4 |
| Have the last server release the lease | Not built. A newcomer could take the room first |
| **Pass the place between the servers** | Chosen. From there on it moves as an app's does |

**Fix.** A server that meets a player from elsewhere tells the others, through the origin. The one that has its place sends that. The question is repeated each second of the player's 4 s of grace.

**Tests.** `players_keep_their_places_on_a_full_edge_while_it_cannot_reach_a_tracker_and_afterwards`, and `core/edge_cut_from_a_tracker_loses_hls_places.py`, in which none of 8 is now refused.

**Cost.** The control connection has a new message. A move takes two of those and a claim, each passed to every tracker.
