// Keeps video in hand, and stays near to live, with no change of speed. All in seconds. See journal 4301.
//
// Each change of speed stutters in WebKit, and a television may go silent away from speed 1. So there
// video is held back for a moment when the element runs dry, and a surplus is jumped over.

import { isTelevision, isWebKit } from "./engine.js";

/** What it aims to have in hand at the leanest moment. */
export const RESERVE = 1.5;
/** A jump loses video, so it takes this much more than the reserve, throughout a whole period. */
const LEAST_SURPLUS = 1;
const PERIOD = 20;
/** No wait takes the picture nearer than this to the limit on delay. */
const HEADROOM = 2;

export const needsSteadyPace = () => isWebKit() || isTelevision();

export class SteadyPace {
  #least = Infinity;
  #periodEnds = -Infinity;

  /**
   * How long to hold video back from an element that has none, and is so far behind.
   * @param {number} delay
   * @param {number} maxDelay
   */
  waitFor(delay, maxDelay) {
    this.#least = 0;
    return Math.max(0, Math.min(RESERVE, maxDelay - HEADROOM - delay));
  }

  /**
   * How far to jump ahead, given the least that was in hand since the last call.
   * @param {number} now
   * @param {number} level
   */
  jumpFor(now, level) {
    this.#least = Math.min(this.#least, level);
    if (now < this.#periodEnds) return 0;
    const surplus = this.#periodEnds > -Infinity ? this.#least - RESERVE : 0;
    [this.#least, this.#periodEnds] = [Infinity, now + PERIOD];
    return surplus > LEAST_SURPLUS ? surplus : 0;
  }
}
