// Keeps the calls to a player in order while they wait: for mpegts.js, or for more video to gather.

import { loadTransmuxer, mpegts } from "./transmuxer.js";

export class PlayerQueue {
  /** @type {(() => void)[]} */
  #waiting = [];
  #holds = 0;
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
    loadTransmuxer().then(this.#hold(), this.#onFailure);
  }

  /** @param {number} seconds */
  holdFor(seconds) {
    if (seconds > 0) setTimeout(this.#hold(), 1000 * seconds);
  }

  /** @param {() => void} call */
  run(call) {
    if (this.#holds > 0) this.#waiting.push(call);
    else call();
  }

  /** Returns the function that ends it. */
  #hold() {
    this.#holds += 1;
    return () => --this.#holds === 0 && this.#waiting.splice(0).forEach((call) => call());
  }
}
