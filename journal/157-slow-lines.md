# 157. Lines that slow down, recover, or only just suffice

[The audit](155-auditing-match-day.md) slows five homes and a tab to 1 Mbit/s for 25 s, under renditions of 2, 1 and 0.5 Mbit/s.

## A line that only just carries a rendition

A home that was in the middle rendition stayed there, 7 s behind, and lost half of it. Viewers stepped down only below 0.85 times the rate, but a line needs about 1.15 to make up for losses.
In the lab, twelve viewers under a top rendition of 2 Mbit/s, as `on_time` / `served`, the mean of four seeds:

| Step down | 2.45 to 2.8 Mbit/s | 2.45 to 3.3, with TCP half the time | 3.3 to 8, with TCP |
|---|---|---|---|
| Below 0.85, as it was | 0.943 / 0.849 | 0.842 / 0.717 | 1.000 / 0.991 |
| Also below 1.25 once 2.5 s behind (`fc2fd55`) | 0.885 / 0.877 | | |
| Below 1.15 (`9246c6c`) | 0.986 / 0.954 | 0.925 / 0.907 | 0.990 / 0.981 |
| **Below 1.15 only while the line stays full** | 0.972 / 0.895 | 0.910 / 0.867 | 1.000 / 0.991 |

By lag is too late: the video is lost by then. A plain 1.15 looked best, until the real run. At a sudden fall the estimate still holds what the line carried before, so it
triggered at once, chose the middle rendition, and had to step again. That lost up to 5.5 s, where 1.3 had been usual. The last row has neither that fault nor the cost to fast lines.
**These lines still miss promise 3.** They need the estimate to be right before the first choice, and it is not.

## A line that recovers

Homes stayed in the lowest rendition for 40 s to over 190 s after their lines had recovered. Recovery was known by a train of twelve packets, and a generation of 0.5 Mbit/s has about eight.
After that, a move up was still left to chance, which is meant to keep a crowd from moving as one.

An app whose line has fallen now tries what it had before after 10 s, then 20, and so on, and at once if there is room. They were back 9 to 17 s after the recovery.

For tabs we took this out again. A trial on a line that was still slow froze the picture for 3.0 s, and for 2.2 s with no quick start from the edge. A soft picture is better than that, so a tab can still take three minutes.

## A rendition that stops

Viewers with only the edge left it 6 to 12 s later, and a tab stood still for 8 to 11 s. Only a tracker's answer says that it has stopped, and they had been told to ask rarely. A 404 now makes them ask.
In the next run the tab stood still for 2.1 s. The apps were no quicker, and we do not know why.

## Not mended

A tab whose line halves at the very moment at which its origin, the edge and 30% of the audience are lost stood still for 2.2 to 4.9 s in six runs, and an app for up to 3.4 s. The audit allows 3.
It must find the new epoch, then see that its line is full, and then call new parents, one after another.
