# 541. A trial of a better rendition sent its viewer further down

**How it showed.** Viewers on lines of 1.6 Mbit/s played the rendition of 1 Mbit/s well. When they tried the best one, a few lost 4 s each.

**The cause.** Each rendition estimates the downlink from its own packets. A trial fills the line, so the rendition that is playing took its own share for all that the line carries.
It then asked for less, fell behind, and stepped down. The trial went on until its own estimate had noticed.

**The fix.** A trial ends as soon as either rendition finds the line full. The one that is playing then forgets its estimate, and has 2.5 s to make up what the trial held back before a backlog sends it down.

In a simulated swarm with twelve such lines, over six seeds, viewers changed rendition 0.46 times a minute before and 0.38 times after. About 0.32 of that is the one step that each must take.

**Left.** With real programs on a busy machine, `trial_of_better_rendition_skips.py` still showed skips in two runs of three. Each time one viewer of 24 lost 1 or 3 s. [780](780-two-streams-on-one-line.md) has the cause.

**What it costs.** If the line really slows during a trial, the step down comes up to 2.5 s later.

**Test.** `a_trial_of_a_better_rendition_seldom_sends_a_viewer_further_down`, in `simulated`.
