// The sound track to play. It is kept by its language, since another encoder may have the tracks in another order.

export class AudioChoice {
  /** Its place among the tracks that there are now. */
  id = 0;
  /** As in ISO 639-2. It is empty until the stream has said. */
  language = "";
  /** @type {string[]} */
  #languages = [];

  /** @param {number} id */
  choose(id) {
    if (id === this.id) return;
    [this.id, this.language] = [id, ""];
    this.follow(this.#languages);
  }

  /**
   * The core is now playing a stream whose tracks have these `languages`.
   * @param {string[]} languages
   */
  follow(languages) {
    this.#languages = languages;
    const there = languages[this.id] ?? "und";
    this.language ||= there === "und" ? "" : there;
    if (there !== this.language && languages.includes(this.language))
      this.id = languages.indexOf(this.language);
  }
}
