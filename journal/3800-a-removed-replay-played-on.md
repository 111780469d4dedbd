# 3800. A removed match's replay played on

**Found by** the browser test "the replay of a match that is removed says so", which failed in two whole runs of the tests. A replay that was started just after `stream remove` had answered played to its end.

**Cause.** A removed stream keeps its site until its origin has told live viewers of the end, which can take a minute. That site went on giving leases. The test removes the match 2.5 s after its end.

**Our wrong guess** was the page's wait for 10 s of answers. Eighteen tries side by side all passed. Of four that ran a little apart, two failed, and their requests showed the leases. With the fix, eight of eight passed.

**Fix.** A removal takes the stream's `Rewind` down before it is answered. That then refuses leases, objects, HLS replays and segments from the log. Live viewers still get the end, and the other origin can finish its copy. Replacing the whole site at once would have cut off both.

A second check found that HLS still let newcomers in to the live window, for 6 to 8 s. They are now refused.

**Tests.** `hls/removed_match_lets_newcomers_in.py`, `a_removed_match_offers_no_old_video_while_its_origin_winds_up`, and that browser test, which is unchanged.

**Cost.** None.
