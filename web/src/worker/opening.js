// Shows what the page fetches before the core has come: by a small module if that comes first, and
// then by the same code inside the core. See journal 1253.

// @ts-ignore: `make web` writes this file, and the lints may run first.
import init, { Opener } from "../../core/opening/core.js";
import { LONGEST_OPENING_MS } from "../opening-fetch.js";

const TICK_MS = 100;
const MOST_TICKS = LONGEST_OPENING_MS / TICK_MS;
/** If the wall clock gains this much on the worker's, the machine has slept. */
const SLEEP_MS = 500;

export class Opening {
  #port;
  #link;
  #isSeparate;
  #pageMethods;
  /** The key for a ticket's pass is made of this. */
  #secret = crypto.getRandomValues(new Uint8Array(32));
  /**
   * The page's times, on this worker's clock but for `wall`.
   * @type {{asked: number, granted: number, wall: number, nonce: Uint8Array} | undefined}
   */
  #grant;
  /**
   * The calls that the core has not had yet. Each has the time `at` which the small module had it, if it has.
   * @type {{method: string, details: unknown[], at?: number}[]}
   */
  #calls = [];
  /**
   * The class to make an opener of, once a module has come, and the core's `Tab` once that has.
   * @type {{Opener?: any, tab?: any}}
   */
  #module = {};
  /** @type {any} */
  #opener;
  /**
   * When the call that is being made began, unless it is a repeat whose outcome the page has had.
   * @type {number | undefined}
   */
  #calledAt;

  /**
   * @param {import("../port.js").Port} port
   * @param {string} link
   * @param {boolean} isSeparate Whether the page's tracker is.
   * @param {string[]} pageMethods Names the methods of the core's `Display` that the page has.
   */
  constructor(port, link, isSeparate, pageMethods) {
    this.#port = port;
    this.#link = link;
    this.#isSeparate = isSeparate;
    this.#pageMethods = pageMethods;
  }

  /** @param {WebAssembly.Module} module The small one. */
  async load(module) {
    await init({ module_or_path: module });
    if (!this.#module.tab) this.use({ Opener });
  }

  /** @param {{Opener: unknown, tab?: unknown}} module */
  use(module) {
    this.#opener?.free();
    [this.#module, this.#opener] = [module, undefined];
    this.#run();
  }

  /**
   * Takes an event of the page's `OpeningFetch`.
   * @param {string} method
   * @param {any[]} details
   */
  take(method, ...details) {
    if (method === "begin") this.#begin(details);
    else this.#calls.push({ method, details });
    this.#run();
  }

  /** @param {any[]} details */
  #begin([asked, granted, wall, nonce]) {
    // The offset errs by a message's journey, which the wall clock does not. An age must never err low.
    const { clockOffset } = this.#port;
    granted = Math.min(granted - clockOffset, performance.now() - (Date.now() - wall));
    this.#grant = { asked: asked - clockOffset, granted, wall, nonce };
    let ticks = 0;
    const ticker = setInterval(() => {
      if (this.#module.tab || ++ticks > MOST_TICKS) clearInterval(ticker);
      else this.take("onTimer");
    }, TICK_MS);
  }

  #run() {
    const [grant, { Opener, tab }] = [this.#grant, this.#module];
    if (!grant || !Opener) return;
    if (!this.#opener) {
      const { asked, granted, nonce } = grant;
      this.#opener = Opener.begin(
        this.#link,
        asked,
        granted,
        nonce,
        this.#secret,
        this.#isSeparate,
        this.#display(),
      );
      if (!this.#opener) return;
      tab?.adopt(this.#opener);
    }
    for (const call of tab ? this.#calls.splice(0) : this.#calls.filter((it) => !it.at)) {
      // The monotonic clock may stop during sleep, and old video would then pass for new.
      const [now, wall] = [performance.now(), Date.now()];
      if (!call.at && wall - grant.wall > now - grant.granted + SLEEP_MS) break;
      this.#calledAt = call.at ? undefined : now;
      this.#opener[call.method]((call.at ??= now), ...call.details);
    }
    if (tab) this.#opener.stop();
  }

  #display() {
    /** @type {(name: string) => (...details: unknown[]) => void} */
    const forward =
      (name) =>
      (...details) => {
        if (this.#calledAt === undefined) return;
        const time = name === "play" ? [this.#calledAt + this.#port.clockOffset] : [];
        this.#port.call(name, ...time, ...details);
      };
    return Object.fromEntries(this.#pageMethods.map((name) => [name, forward(name)]));
  }
}
