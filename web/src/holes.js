// Gets a video element across a hole in what it has buffered. See journal 681.

import { isChromium } from "./engine.js";

/** Browsers round the time of a seek, by less than this many seconds. */
const ROUNDING_S = 0.005;
/** The frame on screen can be ahead of the playhead, and a seek must not go back from it. */
const NUDGE_S = 0.1;

export class Holes {
  #video;
  #seeker;
  /** Where the element last sought to, since it was emptied. */
  #sought = -Infinity;

  constructor(video, seeker, signal) {
    [this.#video, this.#seeker] = [video, seeker];
    video.addEventListener("seeking", () => (this.#sought = video.currentTime), { signal });
    video.addEventListener("emptied", () => (this.#sought = -Infinity), { signal });
  }

  /** Seeks, if the element would otherwise never show what comes after a hole. */
  cross() {
    const video = this.#video;
    const { buffered, currentTime } = video;
    const starts = Array.from(buffered, (_, nth) => buffered.start(nth));
    const next = starts.find((it) => it > currentTime);
    const isEntered = (start, nth) =>
      nth > 0 &&
      start > this.#sought + ROUNDING_S &&
      start <= currentTime &&
      currentTime < buffered.end(nth);
    if (next !== undefined && video.readyState < video.HAVE_FUTURE_DATA) {
      // It has stopped at a hole, or before the first frame.
      this.#seeker.seek(next);
    } else if (isChromium() && !video.seeking && starts.some(isEntered)) {
      // Chromium plays the sound on across a hole in the picture, and does not look for the picture again.
      this.#seeker.seek(currentTime + NUDGE_S);
    }
  }
}
