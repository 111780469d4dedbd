# 2750. A place brings its room

**Found by** reading [journal 1610](1610-an-origins-places-after-a-takeover.md#what-is-left), and then by random faults beside a full edge in the hostile rig. In 18 of 80 faults a holder was queued, and stood still for up to 59 s.

**Cause.** A place had to fit in the share of the tracker that it came to. A living tracker kept the room of those who had left it, and a lost one's places could move only at 1.1 times their price.

**Fix.** A tracker tells the others, through the origin, of each place that is shown to it. The one that held it ends that lease. The place is granted if it fits beside what all other trackers owe their viewers.

| Option | Verdict |
|---|---|
| Grant any recent place within the whole budget | Not built. A viewer could collect places, give each back, and show them all elsewhere, which would oust honest holders |
| Hand over, and leave the origin's doubt of large claims as it was | 7 of 120 faults still queued a holder: the origin took the new tracker for a liar, and cut it |
| **Hand over, and cut a doubted claim only to what others leave** | None of 200 did |

**Test.** `no_holder_is_turned_away_while_all_places_fit_whichever_server_fails`.

**Cost.** One message for each move. The first tracker keeps the room from newcomers until that lease would have ended.

On 12 fresh seeds of `offices_lose_a_tracker_and_the_origin.toml`, the offices were served 0.994 to 0.999.

`make paired` passed on the 29 sets that are everyday or have an edge, a standby or viewers with no UDP, with four seeds each from 593451070. It compared entries 2750 to 2757 together, with 2752's trial still in. `on_time` was unsure in `undeclared_still_picture_cheapens_leases`, at -0.004, and quality fell by 0.028 in `crowd_steps_down_too_late`.
