# 7600. nginx counted a wide object as a narrow one

**Found by** the outside check of 0.7.0, edge 6. One buyer who asked thousands of times a second drew 1.27 of the budget.

**Cause.** A `map` is evaluated at its first use. If the lease's limit refused first, the draw was first used in the request to the lender, whose path has no span.

**Fix.** The object's location evaluates it with `set`. It costs nothing.

**Tests.** `a_large_object_counts_in_full_though_its_leases_limit_first_refused_it`, and `edge/hurried_requests_pass_the_edges_ceiling.py`.
