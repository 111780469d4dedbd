// Gets each picture of a slide show out of mpegts.js as soon as it has come. See journal 600.
//
// Left to itself, it hands a picture over only when two or three more have begun. The browser could
// play no sound meanwhile, and the picture would be too old by its turn.

import { isChromium } from "./engine.js";
import { isPadded, pidOf } from "./ts-packets.js";

/** Pictures that are at least this many seconds apart are slides. */
const SLIDE_STEP_S = 0.5;
/** Where the next picture can cut it short, a slide is said to last this many seconds. */
const LONG_S = 6;

/** A PES packet with nothing in it. The one before has no length, so it ends only when another begins. */
function emptyPes(pid) {
  const packet = new Uint8Array(188).fill(0xff);
  packet.set([0x47, 0x40 | (pid >> 8), pid & 0xff, 0x30, 174, 0]);
  packet.set([0, 0, 1, 0xe0, 0, 3, 0x80, 0, 0], 179);
  return packet;
}

export class Slides {
  #pid;
  #dts;
  /** The seconds between the last two pictures, and the two before. */
  #steps = [];
  #isReordered = false;
  /** All of the latest picture has come, and mpegts.js has not been told. */
  #hasEnded = false;
  /** The times of the first and the latest frame of sound since any of the picture. */
  #loneSound = [];
  /** Where the last slide was said to end, in milliseconds, until the next picture has been placed. */
  #end;

  /** Takes each packet, with its `kind`, `dts` and `pts` if it begins a frame. */
  note(packet, kind, dts, pts) {
    if (kind === "video" && pidOf(packet) === (this.#pid ??= pidOf(packet))) {
      if (dts > this.#dts) this.#steps = [dts - this.#dts, ...this.#steps.slice(0, 1)];
      this.#dts = dts;
      this.#isReordered ||= pts !== dts;
    }
    if (kind === "audio") this.#loneSound = [this.#loneSound[0] ?? dts, dts];
    if (pidOf(packet) === this.#pid && packet[3] & 0x10)
      [this.#hasEnded, this.#loneSound] = [isPadded(packet), []];
  }

  /** Whether the sound has gone on for long enough to show that the latest picture is a slide. See journal 702. */
  get #isOutlasted() {
    const [first, latest] = this.#loneSound;
    return !this.#isReordered && latest - Math.max(first, this.#dts) >= SLIDE_STEP_S;
  }

  /** The `player` has had every packet so far, and `give(bytes)` gives it more. */
  release(player, give) {
    const followsSlide = this.#steps[0] >= SLIDE_STEP_S;
    if (!followsSlide && !(isChromium() && this.#isOutlasted)) return;
    if (this.#hasEnded) give(emptyPes(this.#pid));
    this.#hasEnded = false;
    // No method of its own does this. The test of slide shows would notice if these names changed.
    const { _demuxer: demuxer, _remuxer: remuxer } =
      player._player_engine?._transmuxer?._controller ?? {};
    if (!remuxer?._dtsBaseInited) return;
    const track = demuxer.video_track_;
    const held = [remuxer._videoStashedLastSample, ...track.samples].filter(Boolean);
    // Only the next can tell how long the last one lasts. Firefox shows it for as long as it is told,
    // and with no sound to bound the buffer, play would run ahead of the stream.
    const canBeCut = remuxer._audioMeta && isChromium();
    if (!followsSlide && !canBeCut) return;
    const guess = canBeCut ? LONG_S : Math.min(...this.#steps);
    remuxer._remuxVideo = (...args) => {
      this.#follow(track.samples[0]);
      Object.getPrototypeOf(remuxer)._remuxVideo.apply(remuxer, args);
    };
    for (const [nth, sample] of held.entries()) {
      Object.assign(track, { samples: [sample], length: sample.length });
      remuxer._videoStashedLastSample = null;
      if (!held[nth + 1] && guess < SLIDE_STEP_S) return;
      const end = held[nth + 1]?.dts ?? (sample.due ?? sample.dts) + Math.round(1000 * guess);
      this.#follow(sample);
      remuxer._videoMeta.refSampleDuration = end - sample.dts;
      remuxer._remuxVideo(track, true);
      // Or it would move all later pictures by as much as the guess was wrong.
      [remuxer._videoNextDts, this.#end] = [undefined, end];
    }
  }

  /** If the guess was too short, the next picture begins early. A gap would stop a browser until a keyframe. */
  #follow(sample) {
    if (!sample) return;
    const gap = sample.dts - this.#end;
    this.#end = undefined;
    if (gap > 0) [sample.due, sample.dts] = [sample.dts, sample.dts - gap];
    if (gap > 0 && this.#isReordered) sample.cts += gap;
  }
}
