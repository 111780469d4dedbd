# 7260. A clip with a repeated advert

**Found by** a tester's check of 43369e0f. 0.7.0 did not have it.

**How it showed.** A right clip that had an advert's second showing exited with 1: "No file has 225 pictures".

**Cause.** A clip is owed the pictures whose neighbours on both sides it has. The check credited the written advert to its first showing, so all from there to the clip seemed to lie within it.

**Fix.** Both neighbours must have been shown only once. The same holds for an export of folders that are still being written.

**Cost.** In those two cases the check misses a lack that directly borders on repeated video. A whole export of finished folders is checked as before.

**Tests.** `a_clip_is_not_owed_what_lies_between_two_showings_of_an_advert` and `clip_with_a_repeated_advert_fails.py`.
