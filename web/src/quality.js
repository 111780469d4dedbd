// The menu with which a viewer pins a rendition.

import { loadPreference, savePreference } from "./preferences.js";

const STORAGE_KEY = "swarmcast-quality";
/** What is remembered of a choice. A height means the same in the next broadcast, and an id may not. */
const nameOf = ({ id, height }) => (height ? `${height}p` : `${id}`);

/** A rendition is named by its height, with its bitrate only where that would not tell it from the others. */
function describe({ bitrate, height }, renditions) {
  const rate = `${(bitrate / 1e6).toFixed(1)} Mbit/s`;
  if (!height) return rate;
  const isShared = renditions.filter((it) => it.height === height).length > 1;
  return isShared ? `${height}p, ${rate}` : `${height}p`;
}

/** Keeps a `<select>`, whose values are "auto" or a rendition's id, and calls `changed` when it does. */
export class QualityMenu {
  #select;
  #renditions = [];
  /** An earlier visit's choice, until a rendition of that name is offered. */
  #remembered = loadPreference(STORAGE_KEY);

  constructor(select, changed, signal) {
    this.#select = select;
    select.value = "auto";
    const chosen = () => {
      const rendition = this.#renditions.find(({ id }) => id === this.pinned);
      this.#remembered = undefined;
      savePreference(STORAGE_KEY, rendition ? nameOf(rendition) : "auto");
      changed();
    };
    select.addEventListener("change", chosen, { signal });
    this.show([]);
  }

  /** A rendition's id, or `undefined` to leave the choice to the player. */
  get pinned() {
    return this.#select.value === "auto" ? undefined : Number(this.#select.value);
  }

  /** `renditions` have an `id`, a `bitrate` and perhaps a `height`, highest first. With fewer than two there is no menu. */
  show(renditions, current) {
    const select = this.#select;
    if (select.hidden && renditions.length < 2) return;
    select.hidden = renditions.length < 2;
    // It is left alone while it is open.
    if (select.matches(":focus") && select.length === 1 + renditions.length) return;
    this.#renditions = renditions;
    const recalled = renditions.find((it) => nameOf(it) === this.#remembered);
    const pinned = recalled?.id ?? this.pinned;
    const auto =
      current && pinned === undefined ? `Auto (${describe(current, renditions)})` : "Auto";
    const options = renditions.map((it) => new Option(describe(it, renditions), it.id));
    select.replaceChildren(new Option(auto, "auto"), ...options);
    if (pinned === undefined) return;
    // A rendition that has stopped is still wanted when it returns.
    if (!renditions.some(({ id }) => id === pinned)) select.add(new Option("Unavailable", pinned));
    select.value = pinned;
    if (recalled) this.#remembered = undefined;
  }
}
