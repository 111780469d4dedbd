# 7606. The edge's file under Debian's own nginx.conf

**Found by** the outside check of 0.7.0: reports 6 and 9, what that report only read, and T39.

| Fault | Fix | Test |
|---|---|---|
| Debian's default site took every request to port 80 | `server_name` | `reports/debians_default_site_hides_a_plain_edge.py` |
| nginx looks names up only as it loads | The guide installs a service that reloads it when an address changes. `resolve` needs nginx 1.27.3, and Debian 12 has 1.22. | `reports/edge_never_follows_an_origin_to_a_new_address.py`, which runs the guide's script |
| It did not listen on IPv6 | It does, unless the edge is named by an IPv4 address | None that CI runs |
| 768 connections for each worker | The guide raises that. A file in `conf.d` cannot. | The guide's commands are run |
| A budget of 4 Mbit/s gave the page to 919 of an office's 3,000 | The burst for scripts is at least 4,000, as one address had in 0.6 | `access/small_budget_refuses_a_crowd_the_page.py` |

**Cost.** Under 18 Mbit/s, that burst is more than ten minutes of the budget: up to 1.2 GB, once. The rate at which it refills is unchanged. On a kernel with no IPv6 at all, one line must be deleted, as in Debian's own site.
