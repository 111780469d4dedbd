# A hidden tab that fell silent

[Leaving out a sound track that has stopped](374-when-the-sound-stops.md) brought two new bugs, and missed one codec.

**A hidden tab stayed silent for good.** A viewer listened in a background tab of Chromium, and the encoder's sound was away for 6 s. 15 s after it came back the player still said "Paused", in both containers.
Chromium pauses a hidden video that has no sound track, and the player took that for the viewer's pause. It makes no new source while it is paused.

Now a pause that comes while the page is hidden and its video has no sound ends at the next change of tracks, if the page is still hidden. A pause in picture-in-picture is always the viewer's.

**A second sound track restarted everyone.** In MPEG-TS, each time that another language or a commentary stopped or returned, every browser began a new source, though it plays only the first track.
Now a track is left out only if all those before it have stopped too.

**Opus in MPEG-TS** is listed as private data, so its loss still stopped the picture. It is now known by its descriptor.

**The cost.** A site's script may pause a hidden video just while it has no sound. The player cannot tell that from Chromium's pause, and plays when the sound returns.

**The tests.** "a hidden tab that the browser pauses for lack of sound…" in `web/test/screen.test.js`, `web/test/ts-silence.test.js`, and `audit/cases/browser/hidden_tab_stays_silent_after_a_gap.mjs`.
