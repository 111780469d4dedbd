# 7412. The proxy's connections were frailer than a player's

**Found by** the outside check of 0.7.0, reports 7 and connectors 9.

| What happened | Cause | Now |
|---|---|---|
| ffmpeg quit on a 502 | The CDN closed a kept connection as it was used | A request whose connection fails is made once more, on a new one. |
| The first picture took 20 to 30 s where IPv6 drops packets | Addresses were tried one after another | They race, 250 ms apart and by turns of family. It takes 0.4 s. |
| A paused player's segment was cut short | Writes had 10 s, and a whole answer 30 s | Only the CDN's silence is limited. A player may pause for as long as it stays connected. |

The origin's HLS input uses the same client, and now the same transport, so it has the first two as well.

**Tests.** `a_request_that_meets_the_closing_of_a_kept_connection_is_made_again`, `addresses_of_a_family_that_drops_every_packet_do_not_hold_up_the_other`, `a_player_that_pauses_within_a_segment_gets_all_of_it`, and the three scripts of those finds.
