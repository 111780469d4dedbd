# 268. Restarts remember failed orders

**How it showed.** With no certificate yet, eight starts in 20 s placed eight failing orders. Let's Encrypt allows five, and then one every twelve minutes.

**The cause.** The wait between orders was kept only in memory.

**The fix.** Each order is counted in a file beside the certificate before it is placed, and a success clears the count. A start asks at once while that allowance lasts, and otherwise says how long it will wait.

**What it cost.** After five failures, a restart may wait up to twelve minutes.

**Tests.** `restarts_place_no_more_failing_orders_than_an_authority_allows`, and `audit/cases/operations/restarts_forget_the_wait_for_the_authority.py`.
