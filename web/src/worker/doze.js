// Lets the worker sleep through datagrams, and take them a few at a time. To be woken costs a thread
// more than a datagram does. See journal 1254.

/** The core runs about this often while the worker dozes. */
export const DOZE_MS = 20;
/** That leaves time to read what has queued up. */
const SLEEP_MS = DOZE_MS - 4;

/** Something to wait on, if the browser allows that. WebAssembly's shared memory needs no cross-origin isolation. */
function createCell() {
  try {
    const { buffer } = new WebAssembly.Memory({ initial: 1, maximum: 1, shared: true });
    const cell = new Int32Array(buffer);
    Atomics.wait(cell, 0, 0, 0);
    return cell;
  } catch {
    return undefined;
  }
}

export class Doze {
  #cell = createCell();
  #channel = new MessageChannel();
  /**
   * What has come since the last tick, while it dozes.
   * @type {{at: number, details: unknown[]}[] | undefined}
   */
  #arrivals;
  /** Set this to begin or stop dozing at the next datagram or tick. */
  isWanted = false;

  /** @param {() => void} tick Is called after each sleep, the last included. */
  constructor(tick) {
    // Between the two messages, the datagrams that came during the sleep have their turn.
    this.#channel.port1.onmessage = ({ data: hasSlept }) => {
      if (hasSlept) tick();
      else if (this.#cell) Atomics.wait(this.#cell, 0, 0, SLEEP_MS);
      if (this.isWanted || !hasSlept) return this.#channel.port2.postMessage(!hasSlept);
      this.#arrivals = undefined;
      tick();
    };
  }

  get isOn() {
    return this.#arrivals !== undefined;
  }

  /**
   * Keeps a datagram for the next tick, or returns false. The core measures queues by when each
   * one arrived, so a browser that does not say that stays awake.
   * @param {(() => number | undefined) | undefined} readArrival
   * @param {unknown[]} details
   */
  keep(readArrival, details) {
    const at = this.isWanted && this.#cell ? readArrival?.() : undefined;
    if (at === undefined || at > performance.now() + 1) return (this.isWanted = false);
    if (!this.#arrivals) this.#channel.port2.postMessage(true);
    (this.#arrivals ??= []).push({ at, details });
    return true;
  }

  /** Takes what it has kept, in the order in which that arrived. */
  takeArrivals() {
    return this.#arrivals?.splice(0).sort((one, other) => one.at - other.at) ?? [];
  }
}
