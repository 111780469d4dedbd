# 2557. `report` gave wrong totals for a season

**Found by** the fourth outside check. Release 0.5.0 has all three causes.

| Cause | Fix |
|---|---|
| A link to a match's folder, or a copy of it, counted as another match: 155% | Matches go by their keys |
| The price was that of whichever folder the disk listed first | It is the last match's |
| A server that had returned on an empty disk had no bills of ended matches: 64% | Given both folders, it also reads the pair's list |

What viewers saved is now summed by match, as on the dashboard (entry 2354). One folder alone still gives only the bills that it holds.

**The tests** are `a_report_counts_each_match_once_at_the_last_ones_price` and `seasons_report_is_wrong.py`.
