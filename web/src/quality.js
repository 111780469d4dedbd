// The menu with which a viewer pins a rendition.

const describe = (bitrate) => `${(bitrate / 1e6).toFixed(1)} Mbit/s`;

/** Keeps a `<select>`, whose values are "auto" or a rendition's id, and calls `changed` when it does. */
export class QualityMenu {
  #select;

  constructor(select, changed, signal) {
    this.#select = select;
    select.value = "auto";
    select.addEventListener("change", changed, { signal });
    this.show([]);
  }

  /** A rendition's id, or `undefined` to leave the choice to the player. */
  get pinned() {
    return this.#select.value === "auto" ? undefined : Number(this.#select.value);
  }

  /** `renditions` have an `id` and `bitrate`, highest first. With fewer than two there is no menu. */
  show(renditions, current) {
    const select = this.#select;
    if (select.hidden && renditions.length < 2) return;
    select.hidden = renditions.length < 2;
    // It is left alone while it is open.
    if (select.matches(":focus") && select.length === 1 + renditions.length) return;
    const { pinned } = this;
    const auto = current && pinned === undefined ? `Auto (${describe(current.bitrate)})` : "Auto";
    const options = renditions.map(({ id, bitrate }) => new Option(describe(bitrate), id));
    select.replaceChildren(new Option(auto, "auto"), ...options);
    if (pinned === undefined) return;
    // A rendition that has stopped is still wanted when it returns.
    if (!renditions.some(({ id }) => id === pinned)) select.add(new Option("Unavailable", pinned));
    select.value = pinned;
  }
}
