# The player's controls, its fallback, and a site's policy

**The problem.** Tried as a newcomer would, the player had no pause button, named qualities by bitrate, and said "Connecting" for 15 s before a broadcast that had not begun.
A page whose policy forbade `blob:` was told to turn WebAssembly on, or was told nothing. A queued viewer had nothing to watch, even on a site that also has HLS.

## media-chrome, or our own controls

We built the same page with media-chrome 4.19 (`e7cc09c`), importing only the controller, four controls and the rendition menu. It lacked our notices and upload menu, so this flatters it.
Each figure is the median of nine cold loads, with the range. "Phone" is 4 Mbit/s and a processor four times slower.

| | Our own | media-chrome |
|---|---|---|
| Script, gzipped | 85 kB | 116 kB |
| The script has run, fast | 247 ms (232 to 555) | 284 ms (257 to 340) |
| The script has run, phone | 825 ms (760 to 1,060) | 1,164 ms (960 to 1,310) |
| First picture, fast | 1.55 s (1.35 to 2.56) | 2.24 s (1.36 to 2.68) |
| First picture, phone | 3.67 s (2.56 to 3.87) | 3.67 s (2.75 to 4.01) |

The first picture depends mostly on where the keyframes fall, and nine loads cannot resolve the difference. An earlier run, whose loads fell into step with the keyframes,
gave 1.75 against 1.77 s, and 3.55 against 3.87 s. The script's time is the cleaner measure: a phone starts to join about a third of a second later.
Another 31 kB would also take the page past its limit of 400 kB.

We kept our own. media-chrome's strengths are seeking, chapters and captions, and a live player with four controls uses none of them yet. Weigh it again when captions come.
A site that wants it can use it with the library, as that page did.

## What the tests found

- **axe** found one fault, the contrast of the "Live" badge. It cannot see that the live region was `display: none` while playing, so that a screen reader might miss the next notice. That is now only clipped.
  No real screen reader has been tried.
- **An old frame after a long pause.** On resuming, the player seeked past the video that was left. In 1 try of 15 it presented a frame 10 s old, and kept it up. It now drops that video: 0 of 30.

## Naming qualities

A player cannot know the size of a rendition that it has not played. Asking the origin over HTTP would cost a request for each viewer, so the origin signs the heights into its manifests: 9 bytes for three renditions, and none for one.
Only H.264 in CMAF is measured, which is what `--ladder` makes. Other renditions keep their bitrate as a name.

## "Not begun"

Before a broadcast a viewer is admitted and simply gets nothing. After 3 s of that it asks the origin's `/status`, once, and then as seldom as after an end. Queued viewers do not ask, since in a rush they would be a flood.
So they see the queue, and someone who arrives while the encoder is away in mid-broadcast is told that it has not begun.

## The fallback

It plays in a second video element, over the first. With one element, the player would take the fallback's progress for its own, steer its speed, and report it to the dashboard.
With two, the viewer keeps their place in the queue, and the change comes only when the swarm has a picture. We do not bundle hls.js, which would add more than all of our script for every viewer.

## The policy

The test reads the recommended policy out of the README, and then leaves out one part at a time. Other scripts on a page cause violations too, so one never stops the player.
It only explains a failure that the player has met anyway.
