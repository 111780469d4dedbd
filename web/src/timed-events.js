// Tells a site of each SCTE-35 cue and `emsg` event: when it arrives, and when the picture reaches it.

/** Events are told to within this long. */
const LOOK_MS = 50;
/** This many are remembered, to hold them until their time and to recognise repeats. */
const MOST = 256;
/** The same cue for a time this many seconds later is no repeat: an encoder may send one "splice now" for every break. */
const REPEAT_S = 10;
/** An event that was jumped over is still told for this many seconds after its end. */
const LATE_S = 2;

export class TimedEvents {
  #listener;
  /** The time of each. */
  #seen = new Map();
  #waiting = [];

  /** `listener` has `eventLoaded(event)` and `eventReached(event)`. */
  constructor(video, listener, signal) {
    this.#listener = listener;
    const looker = setInterval(() => this.#reach(video), LOOK_MS);
    signal.addEventListener("abort", () => clearInterval(looker));
  }

  /** `event` has a `scheme`, a `value`, an `id` and a `time` on the video's timeline. */
  add(event) {
    const key = JSON.stringify([event.scheme, event.value, event.id]);
    const isRepeat = event.time < this.#seen.get(key) + REPEAT_S;
    this.#seen.set(key, event.time);
    if (this.#seen.size > MOST) this.#seen.delete(this.#seen.keys().next().value);
    if (isRepeat) return;
    this.#waiting = [...this.#waiting.slice(1 - MOST), event].sort((a, b) => a.time - b.time);
    this.#listener.eventLoaded(event);
  }

  /** The element is about to get another timeline. */
  clear() {
    [this.#seen, this.#waiting] = [new Map(), []];
  }

  /** Returns what to call once `video` stands, on another timeline, so many seconds `earlier` than it does now. */
  carry(video, earlier) {
    const [events, left] = [
      video.played.length > 0 ? [...this.#waiting] : [],
      video.currentTime - earlier,
    ];
    return () =>
      events.forEach((it) => this.add({ ...it, time: it.time - left + video.currentTime }));
  }

  #reach({ currentTime, played }) {
    while (this.#waiting[0]?.time <= currentTime) {
      const event = this.#waiting.shift();
      const end = event.time + (event.duration ?? Infinity) + LATE_S;
      // A hidden page may look only once a minute, long after it has played an event.
      const isIn = (_, nth) => played.start(nth) <= end && event.time <= played.end(nth);
      if (currentTime <= end || Array.from(played).some(isIn)) this.#listener.eventReached(event);
    }
  }
}
