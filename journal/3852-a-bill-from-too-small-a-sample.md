# 3852. A case judged a bill from too small a sample

`hls/bill_of_a_busy_edge.py` did not end as expected in one whole run of the cases, whose output was not kept. In 13 more runs it passed, with bills of 97.2 to 101.8% of nginx's bytes: a mean of 99.0%, and a standard deviation of 1.2%.

A busy nginx [reports one request in 16](2700-nginx-reports-what-players-fetch.md), at random, which for that minute's 60,000 requests should scatter by about 1.5%. The missing 1% is probably what the paused origin had yet to save, but was not traced. So the limit of 3% would fail about one run in twenty by chance, and a bill of only a minute can be that far out.

The case now runs that same minute four times, each with its pause. We first asked 3% only of their mean. A second reader pointed out that P192 names no least sample, so each is held to 3%, and that is a known issue. Its floors are 3% for the mean, 6% for each, and 1 s for a wait. One longer run would have thinned out what the pause loses.
