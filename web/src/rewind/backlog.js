// The live stream's calls since a recent keyframe, with which the player can go back to it at once.

/** @typedef {import("./stage.js").Call} Call */

/** It reaches at least this far back, so that the player has something in hand. */
const LEAST_MS = 2000;
/** About a minute with no keyframe. */
const MOST_CALLS = 6000;
/** Video that came longer ago than this is too old to go back to. */
const STALE_MS = 3000;

export class Backlog {
  /** @type {{began: number, calls: Call[]}[]} */
  #groups = [];
  /**
   * The latest of those that the core makes only when something changes.
   * @type {Record<string, Call>}
   */
  #settings = {};
  #addedAt = -Infinity;
  /** The origin's limit on delay, in seconds. */
  maxDelay = 0;

  /** @param {Call} call */
  add(call) {
    const [[name, details], now, groups] = [call, performance.now(), this.#groups];
    if (/^append(Ts|Chunk)/.test(name) && details[1]) {
      groups.push({ began: now, calls: Object.values(this.#settings) });
    }
    if (/^(appendInit|set)/.test(name)) this.#settings[name] = call;
    if (name === "play") [this.#addedAt, this.maxDelay] = [now, details[2]];
    while (now - groups[1]?.began > LEAST_MS) groups.shift();
    if ((groups.at(-1)?.calls.push(call) ?? 0) > MOST_CALLS) groups.length = 0;
  }

  get hasVideo() {
    return this.#groups.length > 0 && performance.now() - this.#addedAt < STALE_MS;
  }

  get calls() {
    return this.hasVideo ? this.#groups.flatMap((it) => it.calls) : Object.values(this.#settings);
  }
}
