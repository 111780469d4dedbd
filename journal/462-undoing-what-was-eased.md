# Undoing what was eased

## How it showed

A review of 0.3 compared the tests with their history. Several had been made easier after a failing run, while the page of promises said that no limit had been changed.
[Journal 237](237-ailing-servers.md) admits three of them.

| What | Had been eased to | Now | What then fails |
|---|---|---|---|
| The edge of the audit's `ailing` broadcast | 40 Mbit/s, which hid leases lost at a takeover | 24 Mbit/s | See below |
| Its slow relay | 30 s after the origin's slow uplink | 10 s after | See below |
| A paused browser's picture | Any age, until 0.1 s after it wakes | 8 s at most, always | It was up to 15.4 s old, in 4 sightings of 4 |
| A browser's picture after its own pause or cut | Free to stand still for 5 s | Judged from the moment that the fault ends, as an app is | See below |
| A member of a crowd that never plays | Left out of "never began" | Left out only if it was told to wait | Nothing |
| Soak seed 2000823, in `a_crowd_that_steps_down_together_seldom_skips_on_the_way` | Fourth, where a miss is allowed | First, where it is not | On 0.3 it plays 98.4%. Since the fixes to admission it passes, and two later seeds still miss |

Sightings as a browser wakes have a check of their own, `nor_late_as_a_paused_browser_wakes`. So marking it as a known issue hides no late picture at any other time.

**What else fails is not yet established.** `browsers` and `ailing` were run twice on 0.3, at a load of 90 to 130 on 32 cores. The audit's own feed came in bursts of up to 3.4 s, and the standby took over by itself.
In those runs 8 checks of `browsers` broke, and 13 or 14 of `ailing`, which says little. In both, someone who had only the edge had nothing for over 50 s at a takeover.
None of those checks is marked, but for the one after a slow uplink, which 0.3 broke on an idle machine too. They need a run on an idle machine.

## Promises 1 and 2 under attack

The attacks judged what was played only by a count of bytes. [`plays.py`](../audit/attacks/plays.py) now finds each generation or chunk that a viewer put out in the origin's log, and checks its order and its age.
MPEG-TS is also found in the input, and dated by when the audit offered it. Repackaged video is dated by the origin's signed times, counted from the quickest play, which is taken to be 0.5 s old.
In a trial on each kind, one flipped bit and plays made 8 s later were both caught.

## What it cost

A whole audit now ends with the scripts of `audit/cases/security`, so it needs root, and takes about a quarter of an hour longer.
