# 1713. A filling disk deleted the other origin's video

Found by the outside check of 0.5.0, D5. By reading, those copies went first, in silence, though that origin might be lost.

**Cause.** They were taken to be fetchable again. One that could not be opened also passed for being outside the window.

**Fix.** Nothing inside the window is deleted, nor what cannot be read. Copying still stops at three times the floor.

**Test.** None yet.

**Cost.** Up to a window of copies stays on a full disk.
