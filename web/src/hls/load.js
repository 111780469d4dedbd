// One request of a player's, which takes the steps that the loader in `crates/loader` gives.

// @ts-ignore: `make web` writes this file, and the lints may run first.
import { StepKind } from "../../core/loader/core.js";

/** As `Loader::POLL_INTERVAL`. */
const POLL_MS = 40;

/**
 * @typedef {object} Wanted A segment or a part of a live playlist. `crates/loader/src/request.rs` explains the fields.
 * @property {string} url
 * @property {number} rangeStart
 * @property {number} rangeEnd It is 0 for a whole file.
 * @property {boolean} isMain
 * @property {number} track
 * @property {number} timeline
 * @property {number} durationMs
 * @property {number} behindEdgeMs
 * @property {number} targetMs
 * @property {number} bandwidth
 * @property {boolean} couldRise
 *
 * @typedef {{latencyMs: number, transferMs: number}} Timing
 *
 * @typedef {object} Driver What differs between players.
 * @property {() => number} untilNeededMs How long the player can do without it.
 * @property {(isEvidence: boolean) => void} fetchWhole Answers the player from the CDN, and calls `onWhole`.
 * @property {(start: number, end: number) => void} fetchRange Calls `onRange` or `onRangeFailed`.
 * @property {(bytes: Uint8Array, timing: Timing) => void} deliver
 */

export class Load {
  #engine;
  #wanted;
  #driver;
  #askedAt = performance.now();
  /** @type {number | undefined} The loader's, unless that had not come, or the swarm never has such. */
  #id;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {import("./engine.js").Engine} engine
   * @param {Wanted | undefined} wanted
   * @param {Driver} driver
   */
  constructor(engine, wanted, driver) {
    this.#engine = engine;
    this.#wanted = wanted;
    this.#driver = driver;
  }

  start() {
    this.#id = this.#wanted && this.#engine.call((core) => core.begin(this.#askedAt, this.#wanted));
    if (this.#id !== undefined) return this.#poll();
    if (this.#wanted?.isMain) this.#engine.unseenDownloads.add(this);
    this.#driver.fetchWhole(false);
  }

  /**
   * @param {Uint8Array} bytes
   * @param {Timing} timing
   */
  onRange(bytes, { latencyMs, transferMs }) {
    this.#step((core, now) => core.onRange(now, this.#id, bytes, latencyMs, transferMs));
  }

  /** @param {number} [status] It is 0 if the CDN could not be asked. With none, it was too slow. */
  onRangeFailed(status) {
    this.#step((core, now) => core.onRangeFailed(now, this.#id, status));
  }

  /**
   * Returns how long to tell the player that the transfer took.
   * @param {number} length
   * @param {Timing} timing
   * @param {Uint8Array} [evidence]
   * @returns {number}
   */
  onWhole(length, { latencyMs, transferMs }, evidence) {
    this.#engine.unseenDownloads.delete(this);
    if (this.#id === undefined) {
      this.#engine.onUnseenLoad(this.#askedAt, this.#wanted, length);
      return transferMs;
    }
    const [now, id] = [performance.now(), this.#id];
    const tell = (/** @type {any} */ core) =>
      core.onWhole(now, id, length, latencyMs, transferMs, evidence);
    return this.#engine.call(tell) ?? transferMs;
  }

  cancel() {
    clearTimeout(this.#timer);
    this.#engine.unseenDownloads.delete(this);
    if (this.#id !== undefined) this.#engine.call((core) => core.cancel(this.#id));
    this.#id = undefined;
  }

  #poll() {
    const untilNeededMs = this.#driver.untilNeededMs();
    this.#step((core, now) => core.poll(now, this.#id, untilNeededMs));
  }

  /** @param {(core: any, now: number) => number} ask */
  #step(ask) {
    if (this.#id === undefined) return;
    const step = this.#engine.call((core) => {
      const kind = ask(core, performance.now());
      const { rangeStart, rangeEnd, latencyMs, transferMs } = core;
      const bytes = kind === StepKind.Deliver ? core.takeBytes() : undefined;
      return { kind, rangeStart, rangeEnd, bytes, timing: { latencyMs, transferMs } };
    });
    if (!step) this.#driver.fetchWhole(false);
    else if (step.kind === StepKind.Wait) this.#timer = setTimeout(() => this.#poll(), POLL_MS);
    else if (step.kind === StepKind.FetchRange)
      this.#driver.fetchRange(step.rangeStart, step.rangeEnd);
    // hls.js does not expect an answer before `load` has returned.
    else if (step.bytes)
      this.#timer = setTimeout(() => this.#driver.deliver(step.bytes, step.timing));
    else this.#driver.fetchWhole(step.kind === StepKind.FetchEvidence);
  }
}
