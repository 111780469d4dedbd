# 681. Chromium froze at a hole in the picture

**How it showed.** In two whole runs of `make test`, Chromium froze for 5.6 and 6.0 s as it stepped down in `renditions.test.js`, where 2 s is allowed. The origin warned that video reached the viewer but was not shown.
With the downlink falling at a random moment, it froze for 5.7 and 7.2 s in 2 runs of 12.

**The cause.** A step down skips to a keyframe. The gap is closed by shifting both tracks alike, so one of them is left with a small hole. In the two bad runs that was the picture, by 95 and 80 ms.
Since [the sound has had a source buffer of its own](629-a-source-buffer-for-the-sound.md), Chromium plays it on across such a hole, and never looks for the picture beyond.
The player sought across a hole only if play had stopped before it. Here play stopped after it, so nothing happened until the frame was too old and the player began afresh.

**The fix.** When the playhead has passed a hole with no seek, the player seeks 0.1 s on (`web/src/holes.js`). That covers any hole, whatever made it, in CMAF and in MPEG-TS.
In 30 more runs, on a machine with a load of 100 to 200, the longest freeze was 1.2 s. Five of them had a hole in the picture, and froze for 0.3 to 0.7 s.

**A fault of the first fix.** It sought to the playhead itself, and in every browser. Firefox then went back once in `renditions.test.js`. Made to seek so 26 times, it went back by a frame 4 times.
It crosses such holes by itself, so now only Chromium seeks, and forwards. The 30 runs were of the first fix. In 24 of the second, five had such a hole, and the longest freeze of all was 1.1 s.

**What it costs.** The sound breaks for a moment at that seek, and 0.1 s is skipped.

**The tests** are `web/test/holes.test.js`, and "the picture goes on after a splice that leaves a hole in it, and none in the sound", in `web/test/screen.test.js`. `renditions.test.js` is no longer marked, and has its old limits.
