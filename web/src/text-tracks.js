// Captions and subtitles, as text tracks of the video element, which the browser draws.

import { Cta608Parser } from "@svta/cml-608";
import { nameLanguage } from "./strings.js";

/** A cue is forgotten this many seconds after its end. */
const KEPT_S = 10;

/** An element cannot lose a text track, so its tracks are used again. By element, and then by id. */
const made = new WeakMap();

const escape = (text) => text.replace(/&/g, "&amp;").replace(/</g, "&lt;");

export class TextTracks {
  #video;
  /** By id, those of this broadcast. Each has its `description`, its `track` and its `cues`. */
  #tracks = new Map();
  #wanted;
  #parsers = this.#createParsers();

  constructor(video, signal) {
    this.#video = video;
    if (!made.has(video)) made.set(video, new Map());
    signal.addEventListener("abort", () => {
      for (const entry of this.#tracks.values()) {
        this.#forget(entry, Infinity);
        entry.track.mode = "disabled";
      }
    });
  }

  get list() {
    return Array.from(this.#tracks.values(), ({ description }) => description);
  }

  /** The id of the one that is shown, or that will be once it appears. The browser's own menu may change it. */
  get chosen() {
    const [id] = [...this.#tracks].find(([, { track }]) => track.mode === "showing") ?? [];
    return id ?? (this.#tracks.has(this.#wanted) ? undefined : this.#wanted);
  }

  set chosen(wanted) {
    this.#wanted = wanted;
    this.#tracks.forEach(({ track }, id) => (track.mode = id === wanted ? "showing" : "hidden"));
  }

  /** The element is about to get another timeline. */
  clear() {
    this.#tracks.forEach((entry) => this.#forget(entry, Infinity));
    this.#parsers = this.#createParsers();
  }

  /** One for each field of CEA-608, which has two channels. */
  #createParsers() {
    return [1, 3].map((first) => {
      const outputs = [first, first + 1].map((channel) => ({
        newCue: (start, end, screen) => this.#addCaption(`CC${channel}`, start, end, screen),
      }));
      return new Cta608Parser(first, ...outputs);
    });
  }

  addCaptionPair(time, field, first, second) {
    this.#parsers[field].addData(time, [first, second]);
  }

  /** The decoder gives a caption only once it has gone, so it is made to give what it has so far. */
  flushCaptions(time) {
    this.#parsers.forEach((parser) => parser.cueSplitAtTime(time));
  }

  /** A cue may come again, for the sake of newcomers. With no text, it only announces the language. */
  addSubtitle(language, id, start, duration, text) {
    const entry = this.#entry(language, "subtitles", language, nameLanguage(language));
    if (!text || [...entry.cues].some((cue) => cue.id === String(id))) return;
    this.#add(entry, Object.assign(new VTTCue(start, start + duration, text), { id }));
  }

  #addCaption(id, start, end, screen) {
    const text = escape(screen.getDisplayText());
    if (!text || start === null || end <= start) return;
    const entry = this.#entry(id, "captions", "", id === "CC1" ? "Captions" : `Captions ${id}`);
    const last = [...entry.cues].at(-1);
    if (last?.text === text && last.endTime >= start) last.endTime = end;
    else this.#add(entry, new VTTCue(start, end, text));
  }

  #entry(id, kind, language, label) {
    if (!this.#tracks.has(id)) {
      const own = made.get(this.#video);
      const track = own.get(id) ?? this.#video.addTextTrack(kind, label, language);
      own.set(id, track);
      track.mode = id === this.#wanted ? "showing" : "hidden";
      this.#tracks.set(id, { description: { id, kind, language, label }, track, cues: new Set() });
    }
    return this.#tracks.get(id);
  }

  #add(entry, cue) {
    this.#forget(entry, cue.startTime - KEPT_S);
    entry.cues.add(cue);
    entry.track.addCue(cue);
  }

  #forget({ track, cues }, before) {
    for (const cue of [...cues].filter(({ endTime }) => endTime < before)) {
      cues.delete(cue);
      // A site may have taken it away already.
      if (cue.track) track.removeCue(cue);
    }
  }
}
