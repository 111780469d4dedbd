# 1909: One count of a ticket's addresses

**Found by** the outside check of 0.5.0, access 5 and 10, and its review of the three counters.

| How it showed | Cause | Fix |
|---|---|---|
| Live HLS let five new addresses in every 30 s | Players skipped the count of exchanges, and looked like one viewer that moved | Each network is a holder, and is counted as an exchange |
| With three trackers, 51 of 100 addresses got video | A player was answered before the keepers were heard | It waits for them |
| Of seven who came at once, as few as three stayed | Each keeper allowed its own first five | The first keeper counts first, then the second, and then whoever was asked |
| Five watched live, and five others rewound | Old video had a count of its own | It asks the running origin, and keeps that origin's count between runs |
| A buyer was refused at a third address | A tab is known by its prefix, and a player by its address | A tab shares a place with any one address in its prefix |
| A player that found no room used up an address | It was counted first | It is counted once it has a lease |

Counting everyone by prefix would have been simpler, but gives each place 256 addresses.

**Tests.** The seeded model in `auth/tests/sharing.rs`, and in `audit/cases/access`: `hls_ticket_gains_five_addresses_every_30_s.py`, `third_tracker_lets_any_number_share_a_ticket.py`, `replay_and_rewind_count_a_ticket_apart.py` and `buyer_is_refused_at_a_third_address.py`.

**Cost.** With trackers, a player's first answer waits for up to two round trips between them, or a second if a keeper has just died. A network's first lease on old video waits for the origin's thread.

**Left.** The count is in memory. Each origin of a pair keeps its own for a replay, and with trackers a replay begins a new one.

`make paired`, run once for 1907 to 1909 together, gave the same figures before and after.
