# 7500. Two origins compare their settings

**Found by** the outside check of 0.7.0, operator 4. An edit on one origin of a pair passed `check --strict`, and showed only at the takeover: a dropped seller sold again, buyers were refused, or televisions stopped.

**The cause.** Each origin knew only its own file.

**The fix.** They exchange their settings in a sealed call, whenever either has news. A difference raises `settings_differ` on both. Two differences are also made harmless.

## Sellers

| Option (only the last was built) | Against it |
|---|---|
| Accept only those that both list | A new standby with no list would shut every buyer out of a healthy origin. |
| Follow the origin that is on air | One that returns with an old file, and takes over, undoes a drop. |
| Refuse to start if they differ | No edit could be made one origin at a time. |
| **Count each seller's additions and drops, and keep the higher count** | An origin may accept a seller that its own file lacks. It says so. |

The counts are in `sellers.json`. An edit counts whether it is made on air or between runs. The list that a standby first has counts for nothing once it has heard the first origin, since it may be an old copy. A free origin's empty list drops nobody.

An origin cannot know of a drop that was made while it was away, until it hears the other. To refuse all buyers until then would shut them out of every survivor that reboots, so it goes by what it has saved.

## HLS

An origin that stands by serves HLS if the other has `hls`, until it is restarted. Under `serve` that is not built, and there is only the warning. So it is for the other settings: a ladder or an edge cannot change in a running origin.

**The tests** are in `origin/sellers.rs` and `origin/agreement.rs`, `a_seller_that_one_origin_drops_is_refused_by_the_other_after_a_takeover_and_a_restart`, and `operator/standby_with_other_settings_passes_the_check.py`, which now requires that nothing is harmed.

**The cost** is a few calls at each start and edit, and one a second while the other is down.
