# 940. A viewer that had just woken tried a better rendition

**How it showed.** In [the check of the promises](../audit/promises/README.md#verdicts) on seed 13, a viewer on a slowed line was paused for 4 s. Half a second after waking it began a trial of the best rendition. That filled its line, it fell to the lowest, and it lost 4.6 s.

**The cause.** [A viewer that is behind was to begin no trial](780-two-streams-on-one-line.md), and "behind" meant that it lacked an old generation. One that is still looking for a keyframe has no such backlog, and nor has one that has yet to hear of what it missed. Both counted as up to date.

**The fix.** It goes by the age of the newest generation that it can play on to without a gap. Unless it is playing and that is under about 3.5 s, it does not step up or begin to carry a second rendition. On a line that has fallen the limit is about 2 s. Viewers on HTTP alone wait too.

**What it costs.** A return to the better rendition comes a few seconds later after a pause or a cut. At first, a viewer of a stream that is always late did not step up at all, [which has been mended](960-a-late-stream-kept-viewers-on-a-low-rendition.md).

**What is left.** The same run of the check was made once more, with this fix and [the next](941-the-keyframe-before-a-return.md), on a busy machine. That viewer played 99% or more, but another on a slowed line played 97.5%. It lost the 2 s after a cut of 3.8 s, and the run's logs were not kept. In the first run, fetching what it had missed filled its line and it stepped down, with no loss. So this was probably a step down that skipped to a keyframe.

**The test** is `a_viewer_that_wakes_on_a_slowed_line_catches_up_before_it_tries_a_better_rendition`, in `hostile`. It pauses a viewer at 17 moments. Without this fix, 8 of them cost 0.2 to 1.8 s of what was made after it woke.
