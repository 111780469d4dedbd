# Two tests of the screen that relied on luck

Both are in `web/test/screen.test.js`.

**"The screen itself loses its picture while the page's thread is held"** failed in 3 of 17 tries on a busy machine. The screen was blank each time, and the test had not been told.
Chromium drops a frame of a screencast while earlier ones await their acknowledgement, and nothing changes after the frame that matters. The test now asks for the screen afresh at each look.

**"The picture goes on after a frame that cannot be decoded"** waited for 30 generations, and then wanted frames in order. A browser that is far behind could still be showing damaged ones, whose numbers are misread.
We did not see it fail. It now also waits until the frame on screen is from after the next keyframe.
