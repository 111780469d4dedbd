# 1582. Withhold one segment, not two

**The problem.** Chromium's own HLS player failed 2 of 48 starts on a busy machine, where [1423](1423-chromiums-second-look.md) had seen none. Our first guess was that a slow start had used up its second look.

Its media log showed otherwise. It fetched the last three segments of its first playlist, and looked again 2.05 s later. Two segments had been withheld and two more had been made, and it again took only the last three.
Six seconds on it reached the gap, and stopped for good. So the cure of 1423 made this fault, and a busy machine or a cache only widens the time in which two segments can end.

| Starts that failed on `master.m3u8`, six at a time | Two withheld | **One withheld** |
|---|---|---|
| From the origin | 6 of 48 | 0 of 48 |
| Behind nginx | 10 of 48 | 0 of 48 |
| Behind nginx, both programs at the same time | 2 of 48 | 0 of 48 |

In the first two rows the load was about 185 on 32 cores for the old program and 130 for the new, so only the last compares rates fairly. All 18 failures had the gap, at 6 s.

**What it costs.** The second segment was withheld in case a cache's second copy was older than its first. That needs a start which is late as well, and did not show in these 96 starts, half of which were late.

**What is left.** One start in 72 failed on `stream.m3u8`, which withholds nothing. It did not recur with the media log on, so it is not traced.
