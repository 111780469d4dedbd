# 7601. A raised budget put viewers out

**Found by** the outside check of 0.7.0, edge 1.

**Cause.** A place that is priced by nginx's requests costs a share of the budget. So a raise made every place dearer until nginx had its new file, while running leases counted at the old price. Newcomers filled room that was not there, and the newest were then revoked.

**Fix.** A server uses no more of the budget than the edge's stated limit carries. So a raise changes neither prices nor room until nginx states a new limit. Under `serve`, each match's part is scaled alike.

**Why it remembers the last budget.** A limit gives its budget only to within a few per cent, since the burst's share varies. That is more than a lease's gain of 3%, so places would look outgrown. A server that has seen no budget that fits uses the upper bound.

**Tests.** `a_raised_budget_lets_nobody_in_until_the_edge_has_its_new_limit_and_puts_nobody_out`, and `edge/raised_budget_sends_holders_to_the_queue.py`.

**Cost.** Behind our nginx, a raise lets nobody in until the file is copied.
