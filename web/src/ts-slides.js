// Gets each picture of a slide show out of mpegts.js as soon as it has come. See journal 600.
//
// Left to itself, it hands a picture over only when two or three more have begun. The browser could
// play no sound meanwhile, and the picture would be too old by its turn.

import { isPadded, pidOf } from "./ts-packets.js";

/** Pictures that are at least this many seconds apart are slides. */
const SLIDE_STEP_S = 0.5;
/** A slide is said to last this long, since only the next will tell. That one cuts it short. */
const SLIDE_MS = 6000;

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
  #isSlide = false;
  /** All of the latest picture has come, and mpegts.js has not been told. */
  #hasEnded = false;

  /** Takes each packet, with its `kind` and `dts` if it begins a frame. */
  note(packet, kind, dts) {
    if (kind === "video" && pidOf(packet) === (this.#pid ??= pidOf(packet))) {
      [this.#isSlide, this.#dts] = [dts - this.#dts >= SLIDE_STEP_S, dts];
    }
    if (pidOf(packet) === this.#pid && packet[3] & 0x10) this.#hasEnded = isPadded(packet);
  }

  /** The `player` has had every packet so far, and `give(bytes)` gives it more. */
  release(player, give) {
    if (!this.#isSlide) return;
    if (this.#hasEnded) give(emptyPes(this.#pid));
    this.#hasEnded = false;
    // No method of its own does this. The test of slide shows would notice if these names changed.
    const { _demuxer: demuxer, _remuxer: remuxer } =
      player._player_engine?._transmuxer?._controller ?? {};
    if (!remuxer?._dtsBaseInited) return;
    const track = demuxer.video_track_;
    const held = [remuxer._videoStashedLastSample, ...track.samples].filter(Boolean);
    for (const sample of held) {
      Object.assign(track, { samples: [sample], length: sample.length });
      remuxer._videoMeta.refSampleDuration = SLIDE_MS;
      remuxer._videoStashedLastSample = null;
      remuxer._remuxVideo(track, true);
      // Or it would move the next picture to the end of this one.
      remuxer._videoNextDts = undefined;
    }
  }
}
