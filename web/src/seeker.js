// The player's seeks as it plays, none of which may take the picture back. See journal 6202.
//
// Firefox hands frames to its compositor ahead of time, and that shows them by the wall clock. If the rest
// of the browser is held up, `currentTime` falls behind the screen, and a short seek ahead of it goes back.

import { isFirefox } from "./engine.js";

/** Ten frames last for less than this many seconds, at 24 a second. The screen has been seen nine ahead. */
const HANDED_OVER_S = 0.45;
/** A seek to the very end of the buffer would wait for more. */
const ROUNDING_S = 0.01;

export class Seeker {
  #video;
  /** Where the element was at the last look, and when. */
  #last = { position: -Infinity, atMs: 0 };

  /**
   * @param {HTMLVideoElement} video
   * @param {AbortSignal} [signal]
   */
  constructor(video, signal) {
    this.#video = video;
    video.addEventListener("emptied", () => (this.#last.position = -Infinity), { signal });
  }

  /** Call it several times a second, after any seek. */
  look() {
    this.#last = { position: this.#video.currentTime, atMs: performance.now() };
  }

  /**
   * Goes to `position`, or further if the screen may have passed that.
   * @param {number} position
   */
  seek(position) {
    this.#video.currentTime = Math.max(position, this.#furthestShown);
  }

  get #furthestShown() {
    const { buffered, currentTime, paused, playbackRate, played } = this.#video;
    if (!isFirefox() || paused || played.length === 0 || buffered.length === 0) return 0;
    // The page's own thread may have been held up too, and have yet to hear how far the element is.
    const since = (performance.now() - this.#last.atMs) / 1000;
    const playhead = Math.max(currentTime, this.#last.position + since * playbackRate);
    return Math.min(playhead + HANDED_OVER_S, buffered.end(buffered.length - 1) - ROUNDING_S);
  }
}
