// The core's one timer. A worker's timers keep time in a hidden tab, unlike the page's.

export class Timer {
  #fire;
  #due = Infinity;
  #timeout;

  constructor(fire) {
    this.#fire = () => {
      this.#due = Infinity;
      fire();
    };
  }

  /** Fires no later than `due`, on the clock of `performance.now()`. */
  fireBy(due) {
    if (due >= this.#due) return;
    this.#due = due;
    clearTimeout(this.#timeout);
    this.#timeout = setTimeout(this.#fire, Math.max(0, Math.ceil(due - performance.now())));
  }
}
