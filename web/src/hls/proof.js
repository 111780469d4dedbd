// Whether the swarm carries the player's own stream, and not another that has the same names.
//
// Two streams may share a slate or an advertisement, so a segment that agrees with the CDN's vouches
// only for its `scope`: see `Scheduler.describe`. No sample would do, since they may also share their
// sound. See journals 1952 and 2900.

import { hidesQuery } from "./names.js";

/**
 * @typedef {{scope: string, isMain: boolean}} Request
 * @typedef {{name: string, start: number, end: number, total: number, bytes: Uint8Array}} Brought
 * @typedef {{request: Request, chunks: Uint8Array[], at: number, differsFrom?: Brought}} Copy
 */

/** The scope of whole paths, which mean the same in every stream. */
export const ANY_STREAM = "";
/** The CDN's copy waits this long for the swarm's. */
const KEPT_MS = 10_000;

export class Proof {
  /** @type {Set<string>} */
  #proven = new Set();
  /** @type {Copy[]} */
  #copies = [];
  #scheduler;
  #onMismatch;

  /**
   * @param {any} scheduler The `Scheduler`.
   * @param {() => void} onMismatch
   */
  constructor(scheduler, onMismatch) {
    this.#scheduler = scheduler;
    this.#onMismatch = onMismatch;
  }

  /**
   * One advertisement, or one old segment, is no reason to leave the swarm for good.
   * @param {Brought} object
   * @param {Request} request
   */
  onDifferent(object, request) {
    if (!hidesQuery(object.name) && !this.#scheduler.mayBeEarlier(object, request))
      this.#onMismatch();
  }

  /**
   * Whether the swarm may answer it.
   * @param {Request} request
   * @param {number} now
   */
  covers(request, now) {
    this.#review(now);
    return this.#proven.has(request.scope);
  }

  /**
   * @param {Request} request
   * @param {Uint8Array[]} chunks All that the CDN gave for it.
   * @param {number} now
   */
  add(request, chunks, now) {
    this.#copies.push({ request, chunks, at: now });
    this.#review(now);
  }

  /** @param {number} now */
  #review(now) {
    for (const copy of this.#copies) {
      const object = this.#scheduler.find(copy.request);
      if (!object || object === copy.differsFrom) continue;
      if (!agrees(object, copy.chunks)) {
        copy.differsFrom = object;
        this.onDifferent(object, copy.request);
      } else if (copy.request.isMain && object.end - object.start > object.total / 2)
        this.#proven.add(copy.request.scope).add(ANY_STREAM);
    }
    this.#copies = this.#copies.filter(
      ({ request, at }) => now - at < KEPT_MS && !this.#proven.has(request.scope),
    );
  }
}

/**
 * @param {Brought} object
 * @param {Uint8Array[]} chunks
 */
function agrees({ start, end, total, bytes }, chunks) {
  let offset = 0;
  for (const chunk of chunks) {
    const until = Math.min(end, offset + chunk.length);
    for (let at = Math.max(start, offset); at < until; at++)
      if (bytes[at] !== chunk[at - offset]) return false;
    offset += chunk.length;
  }
  return offset === total;
}
