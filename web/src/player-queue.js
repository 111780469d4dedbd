// Keeps the calls to a player in order while they wait: for mpegts.js, or for more video to gather.

import { loadTransmuxer, mpegts } from "./transmuxer.js";

export class PlayerQueue {
  /** @type {(() => void)[]} */
  #waiting = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #hold;
  #awaitsLibrary = false;
  #onFailure;

  /** @param {() => void} onFailure The library cannot be had. */
  constructor(onFailure) {
    this.#onFailure = onFailure;
  }

  /** Holds back the calls that follow, until mpegts.js has come. */
  awaitLibrary() {
    if (mpegts || this.#awaitsLibrary) return;
    this.#awaitsLibrary = true;
    const goOn = () => {
      this.#awaitsLibrary = false;
      this.release();
    };
    loadTransmuxer().then(goOn, this.#onFailure);
  }

  /** @param {number} seconds */
  holdFor(seconds) {
    if (seconds > 0) this.#hold ??= setTimeout(() => this.release(), 1000 * seconds);
  }

  /** Ends a hold. */
  release() {
    clearTimeout(this.#hold);
    this.#hold = undefined;
    if (!this.#awaitsLibrary) this.#waiting.splice(0).forEach((call) => call());
  }

  /** @param {() => void} call */
  run(call) {
    if (this.#awaitsLibrary || this.#hold) this.#waiting.push(call);
    else call();
  }
}
