# 214. One host

**The problem.** A second rendition was a whole second viewer. Each subscription had its own uplink estimate, prober, NAT detector, clock
and cookies. They were copied when it began, and then drifted. A viewer that carried a lower rendition for others held two opinions of one
line, each formed from only some of its children. A review found this by reading. No scenario had shown it.

## Options

| Option | Outcome |
|---|---|
| Copy more often | Not built. Each estimator would still hear only part of the feedback. |
| Share them through `Rc<RefCell>` | Not built. Drivers move a viewer between threads, and a double borrow would show only at run time. |
| **A `Host` that the viewer owns, and lends for each call** | Chosen |

The test for what goes in it is whether it would be true in any rendition. The uplink, the NAT, the origin's clock, a tracker's cookie
and the viewer's pass would be. Tokens and timers would not, since a tracker keeps a table for each rendition. So the tracker client
became two things: `TrackerClient` in the host, and a `Registration` in each subscription.

With one rendition, reports were identical on fixed seeds. We did not measure a gain with several.

It found one fault on the way. A cookie that came by WebSocket names a stand-in address, and was taken for proof of IPv6. That kept an app
with both versions of IP and no UDP out of paid streams.

## What it cost

The review expected this and [the upstream budget](227-one-upstream-budget.md) to delete about 900 lines. This step added about 250, tests included:
the copying went, but `host` is now an argument of most of a subscription's methods.

The downlink's estimate and the upstream budget are still a subscription's own. Two renditions share a downlink only briefly or lightly,
and the viewer drops the second when either finds the line full.
