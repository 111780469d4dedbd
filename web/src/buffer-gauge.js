// Readings of the player's buffer, by which the core chooses the speed. All in seconds.

/** A timer that is late by no more than this shows no shortage of processor time. */
const USUAL_LATENESS = 0.05;
/** A page that is held up for longer needs this many times the excess in hand, as the next wait may be worse. */
const LATENESS_GAIN = 3;

export class BufferGauge {
  #least = Infinity;
  #strain = 0;
  #readAt = -Infinity;

  /**
   * There is this much in hand, as more is about to be appended.
   * @param {number} level
   */
  onLevel(level) {
    this.#least = Math.min(this.#least, level);
  }

  /**
   * The picture has stopped with this much in hand, which was therefore too little for the decoder.
   * @param {number} level
   */
  onStall(level) {
    this.#strain = Math.max(this.#strain, level);
  }

  /** @param {number} lateness That of a timer, in a page that is in sight. */
  onTimer(lateness) {
    this.#strain = Math.max(this.#strain, LATENESS_GAIN * (lateness - USUAL_LATENESS));
  }

  /** How long ago the last reading was taken. */
  get age() {
    return (performance.now() - this.#readAt) / 1000;
  }

  /** The least level and the greatest strain since the last reading. */
  read() {
    const reading = { level: this.#least, strain: this.#strain };
    [this.#least, this.#strain, this.#readAt] = [Infinity, 0, performance.now()];
    return reading;
  }
}
