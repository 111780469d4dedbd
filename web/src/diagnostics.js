// A bounded record of what a player decided, for somebody to attach to a report.

const LEVELS = ["off", "debug", "trace"];
/** The oldest entries are kept, since they tell of the join, and so are the newest. */
const KEPT = { oldest: 1000, newest: 4000 };

export class Diagnostics {
  #level;
  #entries = [];
  #omitted = 0;

  constructor(level = "off") {
    this.level = level;
  }

  get level() {
    return this.#level;
  }

  set level(level) {
    if (!LEVELS.includes(level)) {
      throw new RangeError(`diagnostics is one of ${LEVELS.join(", ")}, and cannot be ${level}`);
    }
    this.#level = level;
  }

  /** Returns the new entry, or nothing while the record is off. */
  add(event, detail, time = Date.now()) {
    if (this.#level === "off") return;
    const entry = { time, event, detail };
    if (this.#entries.push(entry) > KEPT.oldest + KEPT.newest) {
      this.#entries.splice(KEPT.oldest, 1);
      this.#omitted += 1;
    }
    return { ...entry };
  }

  export() {
    return { omitted: this.#omitted, entries: this.#entries.map((entry) => ({ ...entry })) };
  }
}
