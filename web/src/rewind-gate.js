// Stands between the swarm and the player, so that old video can take the place of live video.
//
// It is all of rewinding that every viewer downloads. The rest, in rewind/, is fetched once a stream
// turns out to allow it. See journal 1443.

import { importRewind } from "#core-source";
import { compileCore } from "./core.js";
import { askOrigins } from "./next-broadcast.js";

/** The core's calls that concern the element's timeline. */
const DISPLAY = /^(append|add|flush|keep|play$|skip|setLanguages|setSpeed)/;
/** Calls are held for the module while it downloads, but only so many. */
const MOST_EARLY_CALLS = 5000;
/** The first picture has the connection to itself. */
const LOAD_DELAY_MS = 1000;
const RETRY_MS = 10_000;

/** @type {Promise<any> | undefined} */
let importing;

/** All the players on a page share one download. */
export const loadRewind = () =>
  (importing ??= importRewind().catch((/** @type {unknown} */ error) => {
    importing = undefined;
    throw error;
  }));

export class RewindGate {
  /** @type {import("./rewind/rewinder.js").Rewinder | undefined} */
  rewinder;
  #session;
  /** @type {import("./rewind/stage.js").Call[]} */
  #early = [];
  #isWanted = false;
  #hasAsked = false;
  /** @type {number | undefined} */
  #sought;
  /** @type {import("./rewind/rewinder.js").Told} */
  #live = ["connecting"];

  /** @param {import("./rewind/rewinder.js").SessionParts} session */
  constructor(session) {
    this.#session = session;
  }

  /**
   * The listener to give the swarm in place of `display`.
   * @param {import("./rewind/stage.js").Display} display
   */
  wrap(display) {
    this.#session.display = display;
    const wrapped = { ...display };
    for (const name of [...Object.keys(display), "keep"].filter((it) => DISPLAY.test(it))) {
      wrapped[name] = (...details) => this.#take([name, details]) || display[name]?.(...details);
    }
    return wrapped;
  }

  /**
   * Tells the viewer's state. That is how the `live` stream stands, unless they have left it.
   * @param {import("./rewind/rewinder.js").Told} live
   */
  showState(live = this.#live) {
    this.#live = live;
    this.#beginAtSought();
    const [state, detail] = this.rewinder?.stateBeside(live) ?? live;
    this.#session.showState(state, detail);
  }

  /** @param {string} link The same link, with a new ticket. */
  renewTicket(link) {
    this.#session.link = link;
  }

  /** @param {number} time It is kept until there is a timeline. */
  seek(time) {
    this.#sought = this.rewinder?.timeline ? undefined : time;
    this.rewinder?.seek(time);
  }

  #beginAtSought() {
    const time = this.#sought;
    if (time === undefined || !this.rewinder?.timeline) return;
    this.#sought = undefined;
    this.rewinder.beginAt(time);
  }

  async lookForReplay() {
    if (this.#isWanted || this.#hasAsked) return;
    this.#hasAsked = true;
    const statuses = await askOrigins(this.#session.link);
    // Servers that are down may come back with a replay.
    if (!statuses.some(Boolean)) setTimeout(() => (this.#hasAsked = false), 3 * RETRY_MS);
    await this.takeOffers(statuses);
  }

  /** @param {any[]} statuses What the link's origins say of themselves. */
  async takeOffers(statuses) {
    const offers = statuses.filter((it) => it?.rewind);
    if (offers.length === 0) return;
    if (this.#isWanted) return this.rewinder?.learnEnd();
    this.#isWanted = true;
    await this.#load();
    this.rewinder?.lookUp(offers.some((it) => it.state === "over"));
  }

  /**
   * Returns whether the player is not to have the call.
   * @param {import("./rewind/stage.js").Call} call
   */
  #take(call) {
    if (!this.rewinder) this.#hold(call);
    const isTaken = this.rewinder?.takeLive(call);
    if (this.rewinder?.isWithdrawn) this.#sought = undefined;
    // Whoever has asked to begin earlier is not shown the score first.
    const isEarly = this.#isWanted && Number.isFinite(this.#sought);
    return isTaken || (isEarly && !/^(appendInit|set)/.test(call[0]));
  }

  /** @param {import("./rewind/stage.js").Call} call */
  #hold(call) {
    if (call[0] === "keep" && !this.#isWanted) {
      this.#isWanted = true;
      setTimeout(() => this.#load(), this.#sought === undefined ? LOAD_DELAY_MS : 0);
    }
    this.#early.push(call);
    // The core gives an initialisation segment only when it changes.
    if (!this.#isWanted || this.#early.length > MOST_EARLY_CALLS)
      this.#early = this.#early.filter(([name]) => name === "appendInit").slice(-1);
  }

  async #load() {
    while (!this.rewinder && !this.#session.signal.aborted) {
      try {
        const [{ Rewinder }, core] = await Promise.all([loadRewind(), compileCore()]);
        this.rewinder = await Rewinder.start(core, this.#session, () => this.showState());
      } catch {
        this.#sought = undefined;
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS * (0.5 + Math.random())));
      }
    }
    this.#early.splice(0).forEach((call) => this.rewinder?.takeLive(call));
  }
}
