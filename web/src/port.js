// Calls between the page and its worker. They return nothing, and keep their order.

export class Port {
  /** The worker, or inside it `self`. */
  worker;
  #calls = [];
  #transfers = [];
  /**
   * What to add to this side's `performance.now()` to get the other's. It errs low, by the time that
   * the quickest message took. `timeOrigin` would not do: it follows the wall clock, which can jump.
   */
  clockOffset = -Infinity;

  /** `take(method, ...details)` is given each call. */
  constructor(worker, take) {
    this.worker = worker;
    worker.onmessage = ({ data: [sentAt, calls] }) => {
      this.clockOffset = Math.max(this.clockOffset, sentAt - performance.now());
      for (const call of calls) take(...call);
    };
  }

  /** The calls of one task share a message. Bytes are copied at once, so they may be a view of the core. */
  call(method, ...details) {
    const own = (detail) => {
      if (!(detail instanceof Uint8Array)) return detail;
      const copy = detail.slice();
      this.#transfers.push(copy.buffer);
      return copy;
    };
    if (this.#calls.push([method, ...details.map(own)]) === 1) queueMicrotask(() => this.#flush());
  }

  /** Hands `object` over, as a call's last detail. Returns false if this browser cannot transfer it. */
  transfer(object, method, ...details) {
    this.#flush();
    try {
      this.worker.postMessage([performance.now(), [[method, ...details, object]]], [object]);
      return true;
    } catch {
      return false;
    }
  }

  #flush() {
    if (this.#calls.length === 0) return;
    this.worker.postMessage([performance.now(), this.#calls.splice(0)], this.#transfers.splice(0));
  }
}
