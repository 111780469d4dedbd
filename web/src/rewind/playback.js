// One spell of old video, from a seek until the next. Times are dates, in seconds.

import { follows, renditionOf } from "./generation.js";

/**
 * @typedef {import("./generation.js").Generation} Generation
 * @typedef {import("./stage.js").Call} Call
 */

/** So much is fetched ahead. */
const READ_AHEAD_S = 6;
/** The element gets less, since a break in the stream's timestamps empties it. */
const FEED_AHEAD_S = 2;
/** The most that it is given at once, in generations and in seconds. A hidden page may look only once a second. */
const BATCH = { generations: 60, seconds: 1.5 };
/** It starts with this much beyond the place sought. */
const START_AHEAD_S = 1;
/** With no more than this in hand, an element has played all that it will. */
const DRAINED_S = 0.3;
/** An element has taken in what it was given within this long. */
const SETTLING_MS = 150;

export class Playback {
  reader;
  /** @type {Generation | undefined} */
  #fed;
  /** @type {Generation[]} */
  #queue = [];
  #session;
  #stage;
  #replayer;
  #date;
  #fedAt = 0;
  #isRead = false;
  #isTs = false;
  #hasStarted = false;
  #wakeReader = () => {};

  /**
   * @param {{session: import("./rewinder.js").SessionParts, stage: import("./stage.js").Stage, replayer: any}} parts
   * @param {import("./reader.js").Reader} reader
   * @param {number} date
   * @param {AbortSignal} signal
   */
  constructor({ session, stage, replayer }, reader, date, signal) {
    this.#session = session;
    this.#stage = stage;
    this.#replayer = replayer;
    this.reader = reader;
    this.#date = date;
    this.#read(signal);
  }

  /** That of the frame on screen, or of the one that is sought. */
  get date() {
    return this.#date;
  }

  get hasStarted() {
    return this.#hasStarted;
  }

  get rendition() {
    return this.#fed && renditionOf(this.#fed);
  }

  get hasEnded() {
    const isShown = !this.#fed || (this.#hasStarted && this.#isDrained);
    return this.#isRead && this.#queue.length === 0 && isShown;
  }

  /** Call it often. */
  step() {
    const { video, player } = this.#session;
    if (!this.#hasStarted) this.#start();
    else if (this.#needsMore && this.#stage.isIdle && !player.isFailing)
      this.#feed(this.#queue[0]?.date + BATCH.seconds, BATCH.generations);
    else this.#stage.feed();
    if (this.#hasStarted && video.readyState >= video.HAVE_CURRENT_DATA)
      this.#date = player.timeAt(video.currentTime) ?? this.#date;
    this.#wakeReader();
  }

  get #needsMore() {
    const { video, player } = this.#session;
    // A paused player drops whatever follows a break in the timestamps.
    if (player.isPaused) return false;
    // The frame before a gap lasts as long as the gap, so a stalled element may seem to have plenty.
    return player.bufferLevel < FEED_AHEAD_S || (this.#isDrained && !video.seeking);
  }

  get #isDrained() {
    const { video, player } = this.#session;
    return player.bufferLevel < DRAINED_S || video.readyState < video.HAVE_FUTURE_DATA;
  }

  /** @param {AbortSignal} signal */
  async #read(signal) {
    const queue = this.#queue;
    const isFull = () =>
      queue.length > 0 &&
      queue[queue.length - 1].date - Math.max(queue[0].date, this.#hasStarted ? 0 : this.#date) >
        READ_AHEAD_S;
    for await (const generation of this.reader.generations()) {
      if (signal.aborted) return;
      queue.push(generation);
      while (isFull()) await new Promise((resolve) => (this.#wakeReader = () => resolve(0)));
    }
    this.#isRead = true;
  }

  #start() {
    const [first, last] = [this.#queue[0], this.#queue.at(-1)];
    if (!this.#fed) {
      if (!last) return;
      // What was sought may lie in a gap.
      this.#date = Math.max(this.#date, first.date);
      if (last.date < this.#date + START_AHEAD_S && !this.#isRead) return;
      this.#stage.clear();
      this.#replayer.restart();
    }
    this.#feed(this.#date + START_AHEAD_S, Infinity);
    const isThere =
      this.#stage.bufferedUntil >=
      Math.min(this.#date + DRAINED_S, (this.#fed?.date ?? 0) - DRAINED_S);
    const isSettled = this.#stage.isIdle && performance.now() > this.#fedAt + SETTLING_MS;
    // Sound may be a second or more behind its picture in the stream, and an element needs both.
    if (isSettled && (this.#fed?.date ?? 0) < this.#date + READ_AHEAD_S) this.#feed(Infinity, 4);
    this.#hasStarted =
      (isThere || (isSettled && this.#queue.length === 0)) && this.#stage.seek(this.#date);
    if (this.#hasStarted) this.#stage.reveal();
  }

  /**
   * @param {number} until A date.
   * @param {number} most So many generations.
   */
  #feed(until, most) {
    /** @type {Call[]} */
    const calls = [];
    // The core's bytes are a view of its memory.
    const own = (/** @type {unknown} */ it) => (it instanceof Uint8Array ? it.slice() : it);
    /** @type {(target: object, name: string) => (...details: unknown[]) => void} */
    const get =
      (_, name) =>
      (...details) =>
        calls.push([name, details.map(own)]);
    const recorder = new Proxy({}, { get });
    for (let count = 0; count < most && this.#queue[0]?.date <= until; count++) {
      const next = this.#queue[0];
      // At a break, MPEG-TS needs a new source, and what the old one holds would be lost.
      const breaks = this.#isTs && this.#hasStarted && this.#fed && !follows(next, this.#fed);
      if (breaks && (count > 0 || !this.#isDrained)) break;
      this.#replayer.show(next.record, this.#session.settings().audioTrack ?? 0, recorder);
      this.#isTs = calls.at(-1)?.[0] === "appendTs";
      calls.push(["playOld", [next.date]]);
      [this.#fed, this.#fedAt] = [this.#queue.shift(), performance.now()];
    }
    this.#stage.feed(calls);
  }
}
