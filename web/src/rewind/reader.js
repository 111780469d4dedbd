// The broadcast from some date on: from memory where that has it, and otherwise from the log.

import { generationOf, renditionOf } from "./generation.js";
import { Refused, sleep } from "./log.js";

/**
 * @typedef {import("./generation.js").Generation} Generation
 * @typedef {object} Target
 * @property {number} date
 * @property {(start: number, end: number) => boolean} [stepBack] A seek back hears of a gap that `date` is in, and returns whether it has gone elsewhere.
 * @typedef {object} Viewer
 * @property {() => number | undefined} pinned The rendition that the viewer has picked.
 * @property {() => number} bestRendition
 * @property {() => boolean} expectsLive Whether more is likely to reach the memory soon.
 * @property {() => boolean} isOver
 * @property {() => void} onTooSlow A lease ran out before its video had come.
 */

const LOOK_MS = 50;
const PAUSE_MS = { least: 1000, most: 8000 };
/** If no server has what a viewer missed of the live stream, it does without up to so many seconds. */
const LONGEST_JUMP_S = 10;
/** After so many leases in a row that were fetched in time, a better rendition is tried, and the edge again. */
const LEASES_BEFORE_RISE = 8;

export class Reader {
  /**
   * The state to show while no lease is to be had.
   * @type {string | undefined}
   */
  trouble;
  isFromLog = false;
  #memory;
  #log;
  #viewer;
  #signal;
  #date;
  /** @type {Generation | undefined} */
  #last;
  /** Where to go on in the log. That is beyond `last` if something had to be left out. */
  #place;
  /** After a lease with no objects, what asks for the last pictures before a break. */
  #stopped = "";
  /** How many leases in a row have ended in damage or failure. */
  #failures = 0;
  /** At each of those, it changes between the edge and the origin's own port. */
  #asksOrigin = false;
  /** The best rendition that the connection has been able to carry. */
  #rendition = 0;
  #timelyLeases = 0;
  /** The last lease ran out before its video had come. The log has more, so nothing may be left out. */
  #wasLate = false;
  /**
   * A picked rendition that the log could not give, so that the memory's must do.
   * @type {number | undefined}
   */
  #unavailable;

  /**
   * @param {{memory: import("./memory.js").Memory, log: import("./log.js").Log, viewer: Viewer}} sources
   * @param {Target} target
   * @param {AbortSignal} signal
   */
  constructor({ memory, log, viewer }, { date, stepBack }, signal) {
    this.#memory = memory;
    this.#log = log;
    this.#viewer = viewer;
    this.#signal = signal;
    this.#date = date;
    this.#place = `at=${Math.round(1000 * date)}${stepBack ? "&gap=before" : ""}`;
  }

  /** Begins with a keyframe, and ends with the broadcast. */
  async *generations() {
    const isBeyond = this.#date > (this.#memory.newest?.date ?? 0) + 1;
    let held = isBeyond ? undefined : this.#memory.keyframeFor(this.#date);
    for (let pause = PAUSE_MS.least; !this.#signal.aborted;) {
      if (held) yield* this.#fromMemory(held);
      const [place, failures] = [this.#place, this.#failures];
      held = yield* this.#fromLog();
      const isFirstFailure = this.#failures === 1 && failures === 0;
      if (held || this.#place !== place || this.#wasLate || isFirstFailure) {
        pause = PAUSE_MS.least;
        continue;
      }
      const [next, isStuck] = [
        this.#memory.keyframeAfter(this.#date),
        this.trouble || this.#failures,
      ];
      if (isStuck) this.#unavailable = this.#viewer.pinned();
      if (next && (!isStuck || next.date - this.#date < LONGEST_JUMP_S)) held = next;
      // The lease that it has just read may know of the end before the swarm does.
      else if (!isStuck && (this.#viewer.isOver() || this.#log.window?.isOver)) return;
      else {
        // With no trouble, it has come to the end of a broadcast that is interrupted.
        if (!isStuck) this.trouble = "waiting";
        await this.#rest(pause * (0.5 + Math.random()));
      }
      pause = Math.min(1.5 * pause, PAUSE_MS.most);
    }
  }

  /** @param {number} ms It ends sooner if the broadcast does. */
  async #rest(ms) {
    const [until, wasOver] = [performance.now() + ms, this.#viewer.isOver()];
    while (performance.now() < until && this.#viewer.isOver() === wasOver) await sleep(LOOK_MS);
  }

  /** @param {Generation} first */
  async *#fromMemory(first) {
    [this.isFromLog, this.trouble] = [false, undefined];
    for (let /** @type {Generation | undefined} */ it = first; it; it = this.#memory.after(it)) {
      if (it !== first && it.isKeyframe && !this.#suits(it)) return;
      yield this.#note(it);
      while (this.#memory.newest === it && this.#viewer.expectsLive() && !this.#signal.aborted) {
        await sleep(LOOK_MS);
      }
    }
  }

  /** @param {Generation} generation */
  #suits(generation) {
    return [undefined, this.#unavailable, renditionOf(generation)].includes(this.#viewer.pinned());
  }

  /** One lease's worth. Returns the keyframe in memory that it has come to, if any. */
  async *#fromLog() {
    this.#wasLate = false;
    const lease = await this.#lease();
    if (!lease || lease.objects.length === 0) return;
    this.isFromLog = true;
    for (const fetching of this.#log.fetch(lease, this.#signal)) {
      const { generations, outcome, last } = await fetching;
      for (const details of generations) {
        const it = generationOf(details, this.#last);
        const twin = it.isKeyframe && this.#last && this.#memory.twinOf(it);
        const isRepeat = it.epoch === this.#last?.epoch && it.seq <= this.#last.seq;
        if (isRepeat || Number.isNaN(it.date)) continue;
        if (twin && (this.#suits(twin) || twin.epoch === it.epoch)) return twin;
        yield this.#note(it);
      }
      if (outcome === "late") return void this.#slowDown();
      // What the origin itself gives damaged is left out.
      const isSettled = outcome === "whole" || (outcome === "damaged" && this.#asksOrigin);
      if (!isSettled) return void this.#noteFailure();
      [this.#failures, this.trouble] = [0, undefined];
      this.#place = `after=${last}`;
    }
    if (++this.#timelyLeases % LEASES_BEFORE_RISE > 0) return;
    [this.#rendition, this.#asksOrigin] = [this.#rendition - 1, false];
  }

  #noteFailure() {
    [this.#asksOrigin, this.#timelyLeases] = [!this.#asksOrigin, 0];
    if (++this.#failures > 2) this.trouble = "rewind-unreachable";
  }

  async #lease() {
    const rendition = Math.max(this.#rendition, this.#viewer.bestRendition());
    const query = `${this.#place}${this.#stopped}&rendition=${rendition}${this.#asksOrigin ? "&from=origin" : ""}`;
    try {
      const lease = await this.#log.lease(query, this.#signal);
      const end = Math.round(1000 * (this.#log.window?.end ?? 0));
      this.#stopped = lease.objects.length === 0 ? `&stopped=${end}` : "";
      if (lease.objects.length === 0) this.#failures = 0;
      if (this.#failures === 0) this.trouble = undefined;
      return lease;
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      this.trouble = error.message;
      this.#asksOrigin = false;
    }
  }

  #slowDown() {
    const playing = this.#last ? renditionOf(this.#last) : 0;
    const lowest = this.#log.window?.levels.at(-1)?.id ?? 0;
    this.#rendition = Math.min(lowest, 1 + Math.max(this.#rendition, playing));
    [this.#timelyLeases, this.#wasLate] = [0, true];
    if (!this.#signal.aborted && playing >= lowest) this.#viewer.onTooSlow();
  }

  /** @param {Generation} generation */
  #note(generation) {
    this.#place = `after=${generation.epoch}/${generation.seq}`;
    this.#date = generation.date;
    return (this.#last = generation);
  }
}
