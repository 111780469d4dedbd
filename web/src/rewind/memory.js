// The last few minutes of live video, so that to see a goal again costs no server anything.

import { follows, generationOf, runOf } from "./generation.js";

/** @typedef {import("./generation.js").Generation} Generation */

const MOST_SECONDS = 300;
/** Nearly three minutes at 6 Mbit/s, or half as much on a device that says it has 2 GB or less. */
const MOST_BYTES = /** @type {any} */ (globalThis.navigator)?.deviceMemory <= 2 ? 64e6 : 128e6;
/** The same keyframe is dated within this many seconds in every rendition. */
const SAME_KEYFRAME_S = 0.25;
/** A change of rendition or of origin that takes longer than this has left something out. */
const LONGEST_CHANGE_S = 0.5;

export class Memory {
  /** @type {Generation[]} */
  #generations = [];
  #bytes = 0;

  get oldest() {
    return this.#generations.find((it) => it.isKeyframe);
  }

  get newest() {
    return this.#generations.at(-1);
  }

  /** @param {any[]} details Those of the core's call of `keep`. */
  add(details) {
    const [held, generation] = [this.#generations, generationOf(details, this.newest)];
    if (Number.isNaN(generation.date)) return;
    held.push(generation);
    this.#bytes += generation.record.length;
    while (this.#bytes > MOST_BYTES || generation.date - held[0].date > MOST_SECONDS) {
      this.#bytes -= held[0].record.length;
      held.shift();
    }
  }

  /**
   * The keyframe from which `date` can be reached with nothing missing.
   * @param {number} date
   */
  keyframeFor(date) {
    const held = this.#generations;
    for (let nth = held.findLastIndex((it) => it.date <= date); nth >= 0; nth--) {
      if (held[nth + 1] && !goesOn(held[nth + 1], held[nth])) return;
      if (held[nth].isKeyframe) return held[nth];
    }
  }

  /** @param {number} date */
  keyframeAfter(date) {
    return this.#generations.find((it) => it.isKeyframe && it.date > date);
  }

  /**
   * The same picture as a `keyframe` from the log, in whichever rendition was watched.
   * @param {Generation} keyframe
   */
  twinOf(keyframe) {
    const isSame = (/** @type {Generation} */ it) =>
      it.epoch === keyframe.epoch
        ? it.seq === keyframe.seq
        : Math.abs(it.date - keyframe.date) < SAME_KEYFRAME_S && runOf(it) === runOf(keyframe);
    return this.#generations.find((it) => it.isKeyframe && isSame(it));
  }

  /**
   * What was played next, unless something is missing between or `last` has been forgotten.
   * @param {Generation} last
   */
  after(last) {
    const nth = this.#generations.lastIndexOf(last);
    const next = nth < 0 ? undefined : this.#generations[nth + 1];
    return next && goesOn(next, last) ? next : undefined;
  }
}

/**
 * @param {Generation} next
 * @param {Generation} last
 */
const goesOn = (next, last) =>
  follows(next, last) ||
  (next.epoch !== last.epoch && next.isKeyframe && next.date - last.date < LONGEST_CHANGE_S);
