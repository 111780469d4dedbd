// When the video in the buffer left the origin. All in seconds.

/** Generations further apart than this have a gap between them, which the timeline does not show. */
const GAP = 1;
/** The picture may end this much after the sound, and the buffer is said to end with the earlier. */
const OVERHANG = 0.25;

export class IngestTimes {
  #newest;
  /** For each gap that has yet to be played past: where it is, and the time of what precedes it. */
  #gaps = [];
  #hasSkipped = false;

  /** Something was skipped, so there is a gap before the next video, however soon that follows. */
  skip() {
    this.#hasSkipped = true;
  }

  /** Video that left the origin at `time` is being added to a buffer that ended at `end`. */
  append(time, end) {
    if (end !== undefined && (this.#hasSkipped || time - this.#newest > GAP))
      this.#gaps.push({ end, time: this.#newest });
    [this.#newest, this.#hasSkipped] = [time, false];
  }

  /** The time of the picture at `position`, in a buffer that ends at `end`. A seek keeps the old picture. */
  shown(position, end, isSeeking) {
    if (!isSeeking) this.#gaps = this.#gaps.filter((gap) => position < gap.end + OVERHANG);
    const last = this.#gaps[0] ?? { end, time: this.#newest };
    return last.time - Math.max(0, last.end - position);
  }
}
