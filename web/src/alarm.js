// A timer that keeps time in a hidden tab, where the page's own fire only once a second.

const WORKER = "let t;onmessage=e=>{clearTimeout(t);t=setTimeout(postMessage,e.data,0)}";

export class Alarm {
  #ring;
  #due = Infinity;
  #timeout;
  #worker;

  constructor(ring, signal) {
    this.#ring = () => {
      this.#due = Infinity;
      if (!signal.aborted) ring();
    };
    const source = URL.createObjectURL(new Blob([WORKER], { type: "text/javascript" }));
    try {
      this.#worker = new Worker(source);
      this.#worker.onmessage = this.#ring;
    } catch {
      // The site forbids workers. Arriving datagrams still drive a hidden tab.
    }
    document.addEventListener("visibilitychange", this.#ring, { signal });
    signal.addEventListener("abort", () => {
      this.#worker?.terminate();
      URL.revokeObjectURL(source);
    });
  }

  /** Rings no later than `due`, on the clock of `performance.now()`. */
  ringBy(due) {
    if (due >= this.#due) return;
    this.#due = due;
    const wait = Math.max(0, Math.ceil(due - performance.now()));
    clearTimeout(this.#timeout);
    this.#timeout = setTimeout(this.#ring, wait);
    if (document.hidden) this.#worker?.postMessage(wait);
  }
}
