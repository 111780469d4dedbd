// The page's clock, made to count sleep. `performance.now()` stands still while Linux or macOS sleeps.

/** If the wall clock gains this much on the page's between two readings, the machine has slept. */
const SLEEP_MS = 500;

export class Clock {
  #clockGap = Infinity;
  /** All of the time asleep, and the last sleep's length and when it was noticed. In ms. */
  #slept = 0;
  #lastSleep = { length: 0, noticed: -Infinity };

  /** In seconds. A forward step of the wall clock counts as sleep, so that video never seems younger than it is. */
  now() {
    const [before, wall, after] = [performance.now(), Date.now(), performance.now()];
    const gain = wall - after - this.#clockGap;
    this.#clockGap = wall - before;
    if (gain > SLEEP_MS) {
      this.#slept += gain;
      this.#lastSleep = { length: gain, noticed: after };
    }
    return (after + this.#slept) / 1000;
  }

  /** What `now()` was when `performance.now()` was `ms`. A message may have been sent before a sleep. */
  at(ms) {
    this.now();
    const { length, noticed } = this.#lastSleep;
    return (ms + this.#slept - (ms < noticed ? length : 0)) / 1000;
  }
}
