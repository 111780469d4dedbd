# 1460. A ceiling on renditions

A phone 390 pixels wide took 1080p. It cannot show that, and most phones upload nothing, so others paid for every byte.

| Option | Why, or why not |
|---|---|
| The page pins the rendition that fits | No change to the core, but a pinned viewer never steps down, so a phone on a slow line would stall. |
| The page turns its size into a rate | Rates are measured, and wander. It would have to follow them. |
| **The core takes a `Ceiling` of a rate and a size** | One function picks the best rendition under both. It joins the limits that the line already sets on every step up, and a viewer above it leaves as a pinned one does. Chosen. |

A viewer takes the smallest picture that has 90% of the height shown, at no more than two pixels to each of CSS's. Neither figure was measured on people.

A `<video>` with no size of its own is as large as its picture. Measured plainly, one step down would shrink it, and that would forbid the step back. So a size that equals the picture's is not taken as news.

## What is left

A tracker's answer has the renditions' rates, so a newcomer goes straight to one under its rate. Their sizes come only with a manifest. So a small page starts where a large one would, and changes at a later keyframe. For a crowd of phones that is a second request to a tracker each, and a few seconds at the higher rate.
