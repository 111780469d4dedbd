// One spell of old video, from a seek until the next. Times are dates, in seconds.

import { DiscontinuityDetector } from "../discontinuity.js";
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
/** A place that has no video for this long after it is in a gap. */
const LEAST_GAP_S = 2;
/** With no more than this in hand, an element has played all that it will. */
const DRAINED_S = 0.3;
/** An element has taken in what it was given within this long. */
const SETTLING_MS = 150;
/** An element that has neither moved nor been fed for this long can do no more with what it has. */
const STUCK_MS = 500;
/** It is then given up to this much, which is more than the longest frame, and after that is moved on in steps. */
const [MOST_AHEAD_S, NUDGE_S] = [12, 1];
/** A seek within what has been fed takes less than this. */
const LONGEST_SEEK_MS = 1500;
/** Video that cannot be decoded is passed over no faster than one group of pictures in this long. */
const RECOVERY_MS = 1000;

export class Playback {
  reader;
  /**
   * Is called once, when the element stands at the place that was sought.
   * @type {(() => void) | undefined}
   */
  onStart;
  /** @type {Generation | undefined} */
  #fed;
  /** @type {Generation[]} */
  #queue = [];
  /**
   * The calls for the first in the queue. The core gives them only once.
   * @type {{calls: Call[], needsNewSource: boolean} | undefined}
   */
  #next;
  /**
   * What the element has been given and has yet to show.
   * @type {Generation[]}
   */
  #unplayed = [];
  #discontinuities = new DiscontinuityDetector();
  #moved = { at: 0, to: NaN };
  #recoveredAt = -Infinity;
  #session;
  #stage;
  #replayer;
  #date;
  #stepBack;
  #fedAt = 0;
  #isRead = false;
  #hasStarted = false;
  #wakeReader = () => {};

  /**
   * @param {{session: import("./rewinder.js").SessionParts, stage: import("./stage.js").Stage, replayer: any}} parts
   * @param {import("./reader.js").Reader} reader
   * @param {import("./reader.js").Target} target
   * @param {AbortSignal} signal
   */
  constructor({ session, stage, replayer }, reader, { date, stepBack }, signal) {
    this.#session = session;
    this.#stage = stage;
    this.#replayer = replayer;
    this.reader = reader;
    this.#date = date;
    this.#stepBack = stepBack;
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
    if (video.currentTime !== this.#moved.to || video.paused)
      this.#moved = { at: performance.now(), to: video.currentTime };
    while (this.#unplayed[0]?.date <= this.#date) this.#unplayed.shift();
    if (this.#fed && (player.hasFailed || this.#isSeekStuck)) this.#recover();
    else if (!this.#hasStarted) this.#start();
    else if (this.#needsMore && this.#stage.isIdle)
      this.#feed(this.#queue[0]?.date + BATCH.seconds, BATCH.generations);
    else this.#stage.feed();
    if (this.#hasStarted && video.readyState >= video.HAVE_CURRENT_DATA) {
      // A generation that spans a gap dates its first frames too early.
      this.#date = Math.max(this.#date, player.timeAt(video.currentTime) ?? 0);
      this.#nudge();
    }
    this.#wakeReader();
  }

  get #needsMore() {
    const { player } = this.#session;
    // A paused player drops whatever follows a break in the timestamps.
    if (player.isPaused) return false;
    return player.bufferLevel < (this.#isStuck ? MOST_AHEAD_S : FEED_AHEAD_S);
  }

  /** A decoder may need more though there seems to be plenty in hand, as when one frame lasts for seconds. */
  get #isStuck() {
    const [{ video }, { at, to }] = [this.#session, this.#moved];
    return video.currentTime === to && performance.now() - Math.max(at, this.#fedAt) > STUCK_MS;
  }

  /** Firefox counts a gap in the feed as buffered, and never finishes a seek into one. */
  get #isSeekStuck() {
    const { seeking, mediaKeys } = this.#session.video;
    const isOverdue = performance.now() - this.#moved.at > LONGEST_SEEK_MS;
    return this.#hasStarted && seeking && !mediaKeys && isOverdue && this.#isStuck;
  }

  get #isDrained() {
    return this.#session.player.bufferLevel < DRAINED_S + (this.#isStuck ? NUDGE_S : 0);
  }

  /** Moves on an element that is stuck, though it has been given all that it can be. */
  #nudge() {
    const { video, player } = this.#session;
    const isAllFed = this.#next || (this.#isRead && this.#queue.length === 0);
    // An element with keys may be waiting for a licence.
    if (!this.#isStuck || this.#isDrained || video.seeking || video.mediaKeys) return;
    if (isAllFed || player.bufferLevel >= MOST_AHEAD_S) player.jump(NUDGE_S);
  }

  /** After a picture that could not be decoded or reached, starts again from the next keyframe. */
  #recover() {
    if (performance.now() - this.#recoveredAt < RECOVERY_MS) return;
    this.#queue.unshift(...this.#unplayed.splice(0));
    this.#recoveredAt = performance.now();
    this.#startAgain();
  }

  #startAgain() {
    this.#fed = this.#next = undefined;
    [this.#hasStarted, this.#discontinuities] = [false, new DiscontinuityDetector()];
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
    while (!this.#fed && this.#queue[0]?.isKeyframe === false) this.#queue.shift();
    const [first, last] = [this.#queue[0], this.#queue.at(-1)];
    if (!this.#fed) {
      if (!last) return;
      // What was sought may lie in a gap.
      this.#date = Math.max(this.#date, first.date);
      if (last.date < this.#date + START_AHEAD_S && !this.#isRead) return;
      const next = this.#queue.find((it) => it.date >= this.#date)?.date ?? this.#date;
      if (next - this.#date > LEAST_GAP_S) {
        const before = this.#queue.findLast((it) => it.date < this.#date);
        if (before && this.#stepBack?.(before.date, next)) return;
        this.#date = next;
      }
      this.#stepBack = undefined;
      this.#stage.clear();
      this.#replayer.restart();
    }
    this.#feed(this.#date + START_AHEAD_S, Infinity);
    // The place sought may lie beyond a break, or so near to one that the element can show nothing.
    const isPassed =
      (this.#fed?.date ?? 0) < this.#date || performance.now() > this.#fedAt + RECOVERY_MS;
    if (this.#next && isPassed) return this.#startAgain();
    const isThere =
      this.#stage.bufferedUntil >=
      Math.min(this.#date + DRAINED_S, (this.#fed?.date ?? 0) - DRAINED_S);
    const isSettled = this.#stage.isIdle && performance.now() > this.#fedAt + SETTLING_MS;
    // Sound may be a second or more behind its picture in the stream, and an element needs both.
    if (isSettled && (this.#fed?.date ?? 0) < this.#date + READ_AHEAD_S) this.#feed(Infinity, 4);
    // Near live video the queue is often empty, though more is about to come.
    const isQuiet = this.#isRead || performance.now() > this.#fedAt + RECOVERY_MS;
    const hasAll = isSettled && ((this.#queue.length === 0 && isQuiet) || this.#next !== undefined);
    this.#hasStarted = (isThere || hasAll) && this.#stage.seek(this.#date);
    if (!this.#hasStarted) return;
    this.#stage.reveal();
    this.onStart?.();
    this.onStart = undefined;
  }

  /**
   * @param {number} until A date.
   * @param {number} most So many generations.
   */
  #feed(until, most) {
    /** @type {Call[]} */
    const calls = [];
    for (let count = 0; count < most && this.#queue[0]?.date <= until; count++) {
      const next = (this.#next ??= this.#prepare(this.#queue[0]));
      // What the old source has yet to show would be lost.
      if (next.needsNewSource && !(this.#hasStarted && count === 0 && this.#isDrained)) break;
      calls.push(...next.calls);
      this.#unplayed.push(this.#queue[0]);
      [this.#fed, this.#next] = [this.#queue.shift(), undefined];
      this.#fedAt = performance.now();
    }
    this.#stage.feed(calls);
  }

  /** @param {Generation} generation */
  #prepare(generation) {
    /** @type {Call[]} */
    const calls = [];
    // The core's bytes are a view of its memory.
    const own = (/** @type {unknown} */ it) => (it instanceof Uint8Array ? it.slice() : it);
    /** @type {(target: object, name: string) => (...details: unknown[]) => void} */
    const get =
      (_, name) =>
      (...details) =>
        calls.push([name, details.map(own)]);
    const { player, settings } = this.#session;
    const { id = 0, language = "" } = settings().audio ?? {};
    this.#replayer.show(generation.record, id, language, new Proxy({}, { get }));
    calls.push(["playOld", [generation.date]]);
    const isAfterGap = Boolean(this.#fed && !follows(generation, this.#fed));
    const breaks = (/** @type {Call} */ [name, [bytes, type]]) =>
      name === "appendTs"
        ? this.#discontinuities.jumps(bytes) || isAfterGap
        : name === "appendInit" && !player.accepts({ bytes, type });
    return { calls, needsNewSource: calls.some(breaks) && this.#fed !== undefined };
  }
}
