// How much the viewer lets the page upload.

import { isMetered } from "./metered.js";

const STORAGE_KEY = "swarmcast-upload";
/** Carries a choice to this page's other players. The browser tells only other pages. */
const choices = new EventTarget();

/** Storage may be forbidden, and then the choice lasts only as long as the page. */
function withStorage(use) {
  try {
    return use(localStorage);
  } catch {
    return undefined;
  }
}

/** A choice that could not be stored. It must still hold for a player that restarts, or is added. */
let unsaved;

function saveChoice(value) {
  unsaved = value;
  withStorage((storage) => {
    storage.setItem(STORAGE_KEY, value);
    unsaved = undefined;
  });
}

const loadChoice = () => unsaved ?? withStorage((storage) => storage.getItem(STORAGE_KEY));

/** Keeps a `<select>`, whose values are "auto" or kbit/s, and calls `changed` when the limit does. */
export class Sharing {
  #select;
  /** Upload is off because data costs money here. A choice made at home does not undo that. */
  spared = false;

  constructor(select, changed, signal) {
    this.#select = select;
    const chosen = () => {
      this.spared = false;
      saveChoice(select.value);
      choices.dispatchEvent(new CustomEvent("choice", { detail: select.value }));
    };
    const follow = (value) => {
      if (this.spared || ![...select.options].some((it) => it.value === value)) return;
      select.value = value;
      changed();
    };
    const followStorage = () => follow(loadChoice());
    choices.addEventListener("choice", ({ detail }) => follow(detail), { signal });
    const stored = ({ key, newValue }) => {
      if (key !== STORAGE_KEY || newValue === null) return;
      unsaved = undefined;
      followStorage();
    };
    addEventListener("storage", stored, { signal });
    // A page that the browser kept for its Back button has heard nothing meanwhile.
    addEventListener("pageshow", ({ persisted }) => persisted && followStorage(), { signal });
    let wasMetered = isMetered();
    const moved = () => {
      if (wasMetered === isMetered()) return;
      wasMetered = isMetered();
      this.#reset();
      changed();
    };
    select.addEventListener("change", chosen, { signal });
    navigator.connection?.addEventListener("change", moved, { signal });
    this.#reset();
  }

  #reset() {
    this.spared = isMetered();
    this.#select.value = this.spared ? "0" : loadChoice();
    this.#select.value ||= "auto";
  }

  /** In bit/s, or `Infinity` for whatever the line can spare. */
  get limit() {
    return this.#select.value === "auto" ? Infinity : 1000 * Number(this.#select.value);
  }
}
