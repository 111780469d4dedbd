# 7403. A refusal that was dropped, or late

**Found by** the outside check of 0.7.0, browser 2, 9 and 12.

- The link on the server's 404 page had no script to carry `?peers=none` and `#ticket=` on, as every other page has. It has that now.
- A viewer who stopped uploading told no tracker until its next announcement, and was introduced to 4 newcomers of 11 meanwhile. It now announces at once wherever it has room on offer.
- `swarmcast-muted` was stored, and not named in the page on privacy.

**Tests.** `a_viewer_that_stops_uploading_tells_its_tracker_at_once`, the test in `crates/http/src/refusal.rs`, and in `audit/cases/browser`: `not_found_page_drops_a_refusal_of_peers.mjs`, `viewer_who_stops_sharing_is_still_handed_out.mjs` and `player_stores_a_key_that_is_not_declared.mjs`.
