// Sends datagrams in RTP audio. A transform may change and delay frames but not make them, so blank
// ones are kept in a bank, and one is filled for each datagram.

/** A generator is asked for this many frames whenever fewer than `LOW` are banked or on their way. */
const ORDER = 32;
const LOW = 24;
/** Frames that have not come by now were lost, as those ordered before the sender starts are. */
const ORDER_MS = 20;
/** A track that runs by the clock is stopped when it has banked this many, and started again at half. */
const FULL = 64;
/** A datagram that has waited this long for a frame would be late. */
const LONGEST_WAIT_MS = 250;
const SAMPLES_PER_FRAME = 80;
const SILENCE = {
  format: "s16",
  sampleRate: 8000,
  numberOfChannels: 1,
  numberOfFrames: ORDER * SAMPLES_PER_FRAME,
  data: new Int16Array(ORDER * SAMPLES_PER_FRAME),
};

const ignore = () => {};

export class RtpSender {
  /** Each with its `bank`, its `writer`, and whether it `isRunning`. */
  #tracks = [];
  #setRunning;
  #generator;
  #generated = 0;
  #owed = 0;
  #orderedAt = -Infinity;
  #reminder;
  #waiting = [];

  /** `setRunning(nth, isRunning)` stops or starts a track. */
  constructor(setRunning) {
    this.#setRunning = setRunning;
  }

  /** Whether a datagram would leave at once, or as good as. */
  get isReady() {
    return this.#generator !== undefined || this.#tracks.some(({ bank }) => bank.length > 0);
  }

  takeGenerator(writable) {
    this.#generator = writable.getWriter();
  }

  /** Returns the function that is to be given each of the track's blank frames. */
  addTrack(nth, writable) {
    const track = { nth, bank: [], writer: writable.getWriter(), isRunning: true };
    this.#tracks.push(track);
    return (frame) => {
      this.#owed = Math.max(0, this.#owed - 1);
      if (track.bank.push(frame) > 2 * FULL) track.bank.shift();
      this.#drain();
      this.#regulate(track);
    };
  }

  /** The connection is up, so frames can be made. */
  start() {
    this.#order();
  }

  send(datagram) {
    const now = performance.now();
    while (now - this.#waiting[0]?.since > LONGEST_WAIT_MS) this.#waiting.shift();
    this.#waiting.push({ since: now, data: datagram.slice().buffer });
    this.#drain();
    this.#order();
  }

  close() {
    clearTimeout(this.#reminder);
    this.#generator?.close().catch(ignore);
    this.#tracks.splice(0).forEach(({ writer }) => writer.close().catch(ignore));
  }

  /** It keeps to one track while it can, since packets on different ones may pass each other. */
  #drain() {
    for (const track of this.#tracks) {
      while (this.#waiting.length > 0 && track.bank.length > 0) {
        const frame = track.bank.shift();
        frame.data = this.#waiting.shift().data;
        track.writer.write(frame).catch(ignore);
        this.#regulate(track);
      }
    }
  }

  #regulate(track) {
    const shouldRun = track.bank.length < (track.isRunning ? FULL : FULL / 2);
    if (this.#generator || shouldRun === track.isRunning) return;
    track.isRunning = shouldRun;
    this.#setRunning(track.nth, shouldRun);
  }

  /** Each 10 ms of silence, however fast it is written, makes one frame. */
  #order() {
    const [now, banked] = [performance.now(), this.#tracks[0]?.bank.length ?? 0];
    if (now - this.#orderedAt >= ORDER_MS) this.#owed = 0;
    if (!this.#generator || banked + this.#owed - this.#waiting.length >= LOW) return;
    [this.#owed, this.#orderedAt] = [this.#owed + ORDER, now];
    const timestamp = 10_000 * (this.#generated += ORDER);
    this.#generator.write(new AudioData({ ...SILENCE, timestamp })).catch(ignore);
    clearTimeout(this.#reminder);
    const isStillWanted = () => performance.now() - this.#waiting.at(-1)?.since < LONGEST_WAIT_MS;
    this.#reminder = setTimeout(() => isStillWanted() && this.#order(), ORDER_MS + 1);
  }
}
