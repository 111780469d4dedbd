// Gathers offers and answers into few messages, for a busy tracker that has asked for that.

const [SIGNAL, BUNDLE] = [15, 8];
const MOST_BYTES = 1500;

export class SignalBundle {
  #send;
  #waitMs = 0;
  /** @type {number[]} */
  #bytes = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /** @param {(message: Uint8Array) => void} send */
  constructor(send) {
    this.#send = send;
  }

  /**
   * Returns whether a message of the tracker's asks for bundles.
   * @param {string} text
   */
  takesRequest(text) {
    const [, waitMs] = /^bundle (\d{1,3})$/.exec(text) ?? [];
    if (waitMs) this.#waitMs = Number(waitMs);
    return Boolean(waitMs);
  }

  /**
   * Returns whether it will send `message`, in a bundle.
   * @param {Uint8Array | string} message
   */
  takes(message) {
    if (!this.#waitMs || typeof message === "string" || message[0] !== SIGNAL) return false;
    // A hidden page's timers may be a second late.
    if (document.hidden) return false;
    if (2 + this.#bytes.length + 2 + message.length > MOST_BYTES) this.flush();
    if (this.#bytes.length === 0) this.#timer = setTimeout(() => this.flush(), this.#waitMs);
    this.#bytes.push(message.length >> 8, message.length & 255, ...message);
    return true;
  }

  flush() {
    clearTimeout(this.#timer);
    if (this.#bytes.length > 0) this.#send(Uint8Array.of(SIGNAL, BUNDLE, ...this.#bytes.splice(0)));
  }
}
