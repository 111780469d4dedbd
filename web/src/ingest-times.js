// When each frame that a source has been given left the origin. All in seconds.
//
// It goes by the frames' own timestamps. The element's `buffered` would not do, since that stands
// still while a track is missing or a tab has not been seen, though generations go on coming.

/** Browsers round a frame's time. */
const ROUNDING = 0.005;
/** A minute or more. A frame before the oldest mark is dated back from that. */
const MOST_MARKS = 1000;

export class IngestTimes {
  /** For each generation that brought a later frame: that frame's `position`, and the generation's `time`. */
  #marks = [];
  /** When the first generation left the origin. */
  first;

  /** A generation that left the origin at `time` has been appended. The latest frame so far, if any, is at `position`. */
  append(time, position) {
    this.first ??= time;
    if (!(position > (this.#marks.at(-1)?.position ?? -Infinity))) return;
    if (this.#marks.push({ position, time }) > MOST_MARKS) this.#marks.shift();
  }

  /** The time of the frame at `position`. Beyond the last frame, that one stays on the screen. */
  at(position) {
    const mark = this.#marks.find((it) => it.position >= position - ROUNDING) ?? this.#marks.at(-1);
    return mark ? mark.time - Math.max(0, mark.position - position) : this.first;
  }
}
