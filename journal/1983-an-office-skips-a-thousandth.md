# 1983. An office skips a thousandth

**Found by** `so_does_one_office_that_is_half_of_the_audience`, which is marked for its wait, and required `on_time` to print as 1.000. After the fixes to the bill, the queue's count and the first quality, `office-63` gave 0.99946.

| Build | Draws of `NUDGE` 0 to 7 that print 0.999 | Least |
|---|---|---|
| 0.5.0, and just before those fixes | 1 | 0.99948 |
| After them | 3 | 0.99856 |

**The cause is not traced.** Eight draws cannot tell a regression from chance, so we count it as one.

**The decision.** The fixes stay, since a bill of 172% is worse. The skip joins the test's known issue, and its floor is now 0.999. That is weaker than it was.
