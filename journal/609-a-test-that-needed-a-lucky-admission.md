# A test that needed a lucky admission

**How it showed.** "Every peer lies", in `web/test/hls-fallback.test.js`, took 26, 32 and 67 s in three runs of the whole suite. It waits up to 70 s for each browser to receive something from the swarm.
In 8 more runs of its first part, a browser was queued for 22 s in one, and in another both were queued until the run was stopped, after 30 s.

**The cause.** Its two browsers offered no upload, so that they could not feed each other. The origin's cap is under two streams, and the only other viewers are three polluters, who miss most of the video.
Admission must keep a viewer who brings nothing out of such a swarm, so the browsers got in only at a moment when it seemed to have room. The test was wrong to need that.

**The fix.** The browsers offer their upload, and the network keeps them apart. So the liars are still all the peers that they have. The assertions and limits are as they were.
In 8 runs, no browser was queued for much over a second.

**What it no longer covers** is a browser that uploads nothing among liars. "The origin is full" still has such browsers in a queue.

[Entry 840](840-polluters-who-come-first.md) found a second cause of the wait, which is a bug, and brought the old workload back.
