# 1505. The replay on a pair of servers

Rewind had never been tried on `swarmcast serve` with a standby and trackers. The case `rewind_on_a_pair_of_servers` does that, with a browser, an app and ffmpeg.
Rewinding worked, also across the loss of the first server and its disk. The replay had two faults.

- **An HLS player that came just after the end got a 503.** The origin's role runs on for a while, to tell viewers of the end, and it lets nobody in. The older case had waited 25 s. Newcomers now go to the replay as soon as the status says that it is over.
- **A server that came back empty after the end hid the replay from every page.** Only a running stream was given a folder, so each copy was fetched and could not be written. Pages ask the first server first, and it answered that the window was empty.
  It now makes the folder. And after the end, an origin with no video sends the page to the other.

**What is left.** A server copies a finished match only once somebody asks it for that match.

## Changes to the case

It first took the window's start from the first frame that was played after a seek. On a busy machine two pages disagreed twice, by 27 against 3 and 26 against 10, and the first page's own figure varied too.
We took that for dropped frames. It now reads the frame while paused, and allows 4 frames where it allowed 10.

We also gave the app 5 s longer, after it had played exactly 50 generations where over 50 are wanted, and let a replay start 2 s late. Those only made it easier, and both are undone.
The app's time had shrunk because reading a paused frame left out a second of playing, which is back. It then passed, in one run.
