// Tells when a viewer that was receiving from the swarm has been cut off or frozen.

const SILENCE_MS = 2000;

export class OutageDetector {
  #received = 0;
  #grewAt = Infinity;

  /** Takes the bytes `received` so far. A frozen page learns of its outage in the call after it. */
  isOut(now, received) {
    const isOut = now - this.#grewAt > SILENCE_MS;
    if (received > this.#received) [this.#received, this.#grewAt] = [received, now];
    return isOut;
  }
}
