// How much the viewer lets the page upload.

import { isMetered } from "./metered.js";
import { followPreference, loadPreference, savePreference } from "./preferences.js";

const STORAGE_KEY = "swarmcast-upload";
/** Carries a choice to this page's other players. The browser tells only other pages. */
const choices = globalThis.document?.createComment("");

/** Keeps a `<select>`, whose values are "auto" or kbit/s, and calls `changed` when the limit does. */
export class Sharing {
  #select;
  /** Upload is off because data costs money here. A choice made at home does not undo that. */
  spared = false;

  constructor(select, changed, signal) {
    this.#select = select;
    const chosen = () => {
      this.spared = false;
      savePreference(STORAGE_KEY, select.value);
      choices.dispatchEvent(new CustomEvent("choice", { detail: select.value }));
    };
    const follow = (value) => {
      if (this.spared || ![...select.options].some((it) => it.value === value)) return;
      select.value = value;
      changed();
    };
    choices.addEventListener("choice", ({ detail }) => follow(detail), { signal });
    followPreference(STORAGE_KEY, () => follow(loadPreference(STORAGE_KEY)), signal);
    let wasMetered = isMetered();
    const moved = () => {
      if (wasMetered === isMetered()) return;
      wasMetered = isMetered();
      this.#reset();
      changed();
    };
    select.addEventListener("change", chosen, { signal });
    navigator.connection?.addEventListener?.("change", moved, { signal });
    this.#reset();
  }

  #reset() {
    this.spared = isMetered();
    this.#select.value = this.spared ? "0" : loadPreference(STORAGE_KEY);
    this.#select.value ||= "auto";
  }

  /** In bit/s, or `Infinity` for whatever the line can spare. */
  get limit() {
    return this.#select.value === "auto" ? Infinity : 1000 * Number(this.#select.value);
  }
}
