// When each frame that a source has been given left the origin. All in seconds.
//
// It goes by the frames' own timestamps. The element's `buffered` would not do, since that stands
// still while a track is missing or a tab has not been seen, though generations go on coming.

/** Browsers round a frame's time. */
const ROUNDING = 0.005;
/** A minute or more. A frame before the oldest mark is dated back from that. */
const MOST_MARKS = 1000;
/** A buffer may begin this far from its first frame only because the sound begins later. */
const SOUND_LAG = 0.5;

export class IngestTimes {
  /** For each generation that brought a later frame: that frame's `position`, and the generation's `time`. */
  #marks = [];
  /** How much later the browser places each frame than its timestamp says. */
  #shift;
  /** When the first generation left the origin. */
  first;

  /** A generation that left the origin at `time` has been appended. The latest frame so far, if any, is at `position`. */
  append(time, position) {
    this.first ??= time;
    if (!(position > (this.#marks.at(-1)?.position ?? -Infinity))) return;
    if (this.#marks.push({ position, time }) > MOST_MARKS) this.#marks.shift();
  }

  /** Browsers differ in what they make of an MP4's edit list, so the first `bufferStart` shows what this one did. */
  align(firstFrame, bufferStart) {
    const shift = bufferStart - firstFrame;
    this.#shift ??= Math.abs(shift) > SOUND_LAG ? shift : 0;
  }

  /** The time of the frame at `placed` on the element's timeline. Beyond the last frame, that one stays on the screen. */
  at(placed) {
    const position = placed - (this.#shift ?? 0);
    const mark = this.#marks.find((it) => it.position >= position - ROUNDING) ?? this.#marks.at(-1);
    return mark ? mark.time - Math.max(0, mark.position - position) : this.first;
  }

  /** The earliest that the frame which covers `placed` can be. A slide may have begun long before. */
  earliestAt(placed) {
    const position = placed - (this.#shift ?? 0) + ROUNDING;
    return this.#marks.findLast((it) => it.position <= position)?.time ?? this.at(placed);
  }
}
