# 783. Only one rendition knew that the clock had stood still

This broke promise 2. It was found by reading, and then shown on simulated time.

**How it showed.** A virtual machine stood still for 10 s during a change of rendition. The new rendition's manifests showed that, and the viewer asked the origin for the time.
While it waited for the answer it played what it held of the old rendition, more than 8 s late.

**The cause.** Each subscription keeps its own reading of the origin's time, since they can be in different epochs. [545](545-what-a-switch-holds.md) dropped the plays that were held outside them.
But only the subscription whose manifest disproved the reading let go of it. And if it was the origin's answer that showed the loss, none dropped what it still held of an earlier epoch.

**The fix.** Whatever shows the loss, every subscription drops its reading and all that it dated by that, before any of them runs again.

**What it costs.** Nothing plays for one round trip to the origin, as was already so with one rendition. What a viewer plays before anything has shown the loss [can still be late](312-a-clock-that-stood-still.md).

**Test.** `a_standstill_that_one_rendition_shows_stops_the_other_from_playing_late`, in `hostile`. It covers the manifest, and not the earlier epoch.
