# 547. A trial failed on a line with ample room

**How it showed.** In the simulator, a lone app's downlink fell from 10 to 1 Mbit/s and recovered 17.5 s later. In 26 runs of 43 the app was still on the lowest rendition, of 0.5 Mbit/s, over 45 s after that.
A test with real programs allows 30 s. We have not seen it fail that way.

**The cause.** A trial of a better rendition begins with a burst, which can fill even a fast line for a moment. The trial then knew the line's capacity, about 8 Mbit/s, and any known capacity ended a trial. Each failure doubles the wait for the next.

**The fix.** A trial's own estimate ends it only if that is under twice the rendition's rate. It still ends if the rendition that is playing finds the line full. In 29 runs, the app was back within 16 to 23 s.

**What it costs.** Nothing that we measured.

**Test.** `an_app_is_back_on_the_best_rendition_within_half_a_minute_of_its_downlinks_recovery`, in `simulated`.
