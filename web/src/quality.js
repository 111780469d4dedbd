// The menu with which a viewer pins a rendition.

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

  /** `renditions` have an `id`, a `bitrate` and perhaps a `height`, highest first. With fewer than two there is no menu. */
  show(renditions, current) {
    const select = this.#select;
    if (select.hidden && renditions.length < 2) return;
    select.hidden = renditions.length < 2;
    // It is left alone while it is open.
    if (select.matches(":focus") && select.length === 1 + renditions.length) return;
    const { pinned } = this;
    const auto =
      current && pinned === undefined ? `Auto (${describe(current, renditions)})` : "Auto";
    const options = renditions.map((it) => new Option(describe(it, renditions), it.id));
    select.replaceChildren(new Option(auto, "auto"), ...options);
    if (pinned === undefined) return;
    // A rendition that has stopped is still wanted when it returns.
    if (!renditions.some(({ id }) => id === pinned)) select.add(new Option("Unavailable", pinned));
    select.value = pinned;
  }
}
