# 881. A part of a flood stayed cleared

**How it showed.** `a_flood_from_everywhere_is_held_to_the_budget_and_forgotten_once_it_ends` failed in 27 runs of 7,063. It draws its samples at random.

**The cause.** [Flood control](71-the-kernels-share-of-the-cap.md) clears a sample of source groups if it draws under a quarter of the expected replies. A sample that happens to hold little of the flood does that too.
Those groups then passed freely. They were suspected again only once they drew four times the expected replies, so a leak between the budget and that level stayed for as long as the flood did.
In a model of the test, a flood from eight groups went over the budget in 4,999 runs of 5,000, and one from all 32 in 395 of 100,000.

**The fix.** While the budget is overdrawn, nothing from the suspects gets through. If the others then draw more than a sample should, every group is a suspect again, and the flood's estimate starts afresh.
The model then kept to the budget in every run, with floods from 1 to 32 groups, and the tests passed 5,882 times in a row. We did not try this on the wire.

**The cost.** Under a flood from eight groups, 21 of the 24 innocent ones are suspects at a time in the model, where 11 were. With four or fewer, nothing changes.

**Test.** `a_part_of_a_flood_that_is_cleared_by_mistake_is_held_back_again`.
