// Starts the player afresh from a keyframe, and brings it to one frame before anything is seen or heard.

import { fade } from "../fade.js";

/**
 * @typedef {[name: string, details: any[]]} Call
 * @typedef {Record<string, (...details: any[]) => unknown>} Display
 * @typedef {{video: HTMLVideoElement, player: any, signal: AbortSignal}} Screen
 */

/** So many halvings find a frame in any buffer. */
const SEARCH_STEPS = 16;
/** A browser finishes a seek only with this many seconds beyond it. */
const LEAST_AHEAD_S = 0.3;

export class Stage {
  #session;
  /** @type {Call[]} */
  #calls = [];
  /** @type {Animation | undefined} */
  #curtain;
  #hasSought = false;

  /** @param {Screen & {display?: Display, clear?: () => void}} session */
  constructor(session) {
    this.#session = session;
    session.signal.addEventListener("abort", () => this.reveal());
  }

  get isHidden() {
    return this.#curtain !== undefined;
  }

  /** Whether the player has had every call. */
  get isIdle() {
    return this.#calls.length === 0;
  }

  /** The time of the last frame in the element's buffer, as the player counts it. */
  get bufferedUntil() {
    const { video, player } = this.#session;
    const { length } = video.buffered;
    return length > 0 ? player.timeAt(video.buffered.end(length - 1)) : -Infinity;
  }

  /** Empties the element, and hides it. */
  clear() {
    this.#session.clear?.();
    this.#session.player.restart();
    [this.#calls, this.#hasSought] = [[], false];
    this.hide();
  }

  /** Hides the element, and holds it still. */
  hide() {
    const { video } = this.#session;
    this.#curtain ??= fade(video, { fill: "forwards" });
    if (video.playbackRate !== 0) video.playbackRate = 0;
  }

  /** @param {Call[]} calls They are made as fast as the browser takes the video. */
  feed(calls = []) {
    const { video, player, display } = this.#session;
    this.#calls.push(...calls);
    while (this.#calls.length > 0 && !player.isCongested) {
      const [name, details] = /** @type {Call} */ (this.#calls.shift());
      display?.[name](...details);
    }
    if (!this.isHidden) return;
    video.playbackRate = 0;
    // With `autoplay`, a new source would start by itself.
    if (player.isPaused) video.pause();
  }

  /**
   * Returns whether the element shows the frame with this `time`, or the nearest that it has.
   * @param {number} time
   */
  seek(time) {
    const { video, player } = this.#session;
    const { buffered } = video;
    if (buffered.length === 0) return (this.#hasSought = false);
    if (this.#hasSought) return !video.seeking && video.readyState >= video.HAVE_CURRENT_DATA;
    let low = buffered.start(0);
    let high = Math.max(low, buffered.end(buffered.length - 1) - LEAST_AHEAD_S);
    for (let step = 0; step < SEARCH_STEPS; step++) {
      const middle = (low + high) / 2;
      if (player.timeAt(middle) < time) low = middle;
      else high = middle;
    }
    [video.currentTime, this.#hasSought] = [low, true];
    return false;
  }

  reveal() {
    this.#curtain?.cancel();
    this.#curtain = undefined;
    this.#session.video.playbackRate = 1;
  }
}
