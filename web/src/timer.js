// A timer that keeps time in a hidden tab, where the page's own fire only once a second.

const WORKER = "let t;onmessage=e=>{clearTimeout(t);t=setTimeout(postMessage,e.data,0)}";

export class Timer {
  #fire;
  #due = Infinity;
  #timeout;
  #worker;

  constructor(fire, signal) {
    this.#fire = () => {
      this.#due = Infinity;
      if (!signal.aborted) fire();
    };
    const source = URL.createObjectURL(new Blob([WORKER], { type: "text/javascript" }));
    try {
      this.#worker = new Worker(source);
      this.#worker.onmessage = this.#fire;
    } catch {
      // The site forbids workers. Arriving datagrams still drive a hidden tab.
    }
    document.addEventListener("visibilitychange", this.#fire, { signal });
    signal.addEventListener("abort", () => {
      clearTimeout(this.#timeout);
      this.#worker?.terminate();
      URL.revokeObjectURL(source);
    });
  }

  /** Fires no later than `due`, on the clock of `performance.now()`. */
  fireBy(due) {
    if (due >= this.#due) return;
    this.#due = due;
    const wait = Math.max(0, Math.ceil(due - performance.now()));
    clearTimeout(this.#timeout);
    this.#timeout = setTimeout(this.#fire, wait);
    if (document.hidden) this.#worker?.postMessage(wait);
  }
}
