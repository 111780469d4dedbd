// A menu of the stream's languages, or of its captions and subtitles.

/** Keeps a `<select>`, and calls `chosen` with a track's id, or with `undefined` for the entry that has none. */
export class TrackMenu {
  #select;
  #entries = [];

  constructor(select, chosen, signal) {
    this.#select = select;
    const tell = () => chosen(this.#entries[select.selectedIndex].id);
    select.addEventListener("change", tell, { signal });
    this.show([]);
  }

  /** `entries` each have an `id` and a `label`. With fewer than two there is no menu. */
  show(entries, chosenId) {
    const select = this.#select;
    if (JSON.stringify(entries) !== JSON.stringify(this.#entries)) {
      select.replaceChildren(...entries.map(({ label }) => new Option(label)));
      this.#entries = entries;
    }
    const [isHidden, index] = [entries.length < 2, entries.findIndex(({ id }) => id === chosenId)];
    // Writing even the same value would have the page laid out again, or disturb an open menu.
    if (select.hidden !== isHidden) select.hidden = isHidden;
    if (!isHidden && select.selectedIndex !== Math.max(index, 0)) {
      select.selectedIndex = Math.max(index, 0);
    }
  }
}
