// Hides a video element at a set time, even if the page's scripts are held up then.
// It is an animation of one step, which the browser's compositor runs by itself.

import { fade } from "./fade.js";

/** Each change costs a new animation, so a time is put off only by this share of what is left of it. */
const LEAST_CHANGE = 0.2;
const ROUNDING_MS = 100;

export class Expiry {
  #video;
  #animation;
  #due;

  constructor(video) {
    this.#video = video;
  }

  /** It will be hidden in `seconds`, unless this is called again. */
  set(seconds) {
    const now = this.#video.ownerDocument.defaultView.performance.now();
    const [wanted, left] = [Math.max(0, 1000 * seconds), Math.max(0, this.#due - now)];
    if (wanted > left - ROUNDING_MS && wanted <= left * (1 + LEAST_CHANGE)) return;
    this.cancel();
    this.#due = now + wanted;
    // Until its end it leaves the site's own opacity. With a `delay` in its place, Chromium would wait for a script.
    const timing = { duration: wanted, easing: "step-end", fill: "forwards" };
    this.#animation = this.#canFade()
      ? fade(this.#video, timing)
      : this.#video.animate({ scale: 0 }, timing);
    // It would otherwise count from the next paint, and a hidden page has none.
    this.#animation.startTime = now;
  }

  /** A site's `!important` opacity, or a transition of it that is under way, overrules any animation. */
  #canFade() {
    const trial = fade(this.#video, { fill: "forwards" });
    const { opacity } = this.#video.ownerDocument.defaultView.getComputedStyle(this.#video);
    trial.cancel();
    return !(opacity > 0);
  }

  cancel() {
    this.#animation?.cancel();
    this.#animation = this.#due = undefined;
  }
}
