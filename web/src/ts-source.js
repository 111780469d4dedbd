// Feeds a video element MPEG-TS, by way of mpegts.js, which must have been loaded.

import { RecoveryPoints } from "./recovery-points.js";
import { mpegts } from "./transmuxer.js";
import { packetsOf, pidOf, readTimestamps } from "./ts-packets.js";
import { Slides } from "./ts-slides.js";

export class TsSource {
  #player;
  /** Bytes wait here until the library is ready for them. */
  #waiting = [];
  #loader;
  #offset = 0;
  #recoveryPoints = new RecoveryPoints();
  /** The first decoding time and the latest presentation time, of "audio" and of "video". */
  #spans = {};
  #tracks;
  #slides = new Slides();

  /** `tracks` is the stream's `SilenceFilter`. `onError(isUnsupported)` is called if it can go no further. */
  constructor(video, tracks, onError) {
    this.#tracks = tracks;
    const attach = (loader) => {
      this.#loader = loader;
      queueMicrotask(() => this.#flush());
    };
    class Loader extends mpegts.BaseLoader {
      open() {
        this._status = mpegts.LoaderStatus.kBuffering;
        attach(this);
      }
      abort() {
        attach(undefined);
      }
    }
    const options = {
      customLoader: Loader,
      enableStashBuffer: false,
      lazyLoad: false,
      autoCleanupSourceBuffer: true,
      autoCleanupMaxBackwardDuration: 30,
      autoCleanupMinBackwardDuration: 15,
    };
    this.#player = mpegts.createPlayer({ type: "mpegts", isLive: true, url: "swarm" }, options);
    this.#player.on(mpegts.Events.ERROR, (_, detail, info) =>
      onError(/Unsupported/.test(detail) || /addSourceBuffer/.test(info?.msg)),
    );
    this.#player.attachMediaElement(video);
    this.#player.load();
  }

  /** Where on the element's timeline the latest frame is. mpegts.js begins that with the earlier track. */
  get lastFrame() {
    const { video, audio } = this.#spans;
    const base = Math.min(video?.first ?? Infinity, audio?.first ?? Infinity);
    return (video ?? audio)?.latest - base;
  }

  append(arrived) {
    const bytes = this.#recoveryPoints.applyToTs(arrived);
    if (bytes.length === 0) return;
    for (const packet of packetsOf(bytes)) {
      const isSound = packet[1] & 0x40 && this.#tracks.isPlayedSound(pidOf(packet));
      const { kind, dts, pts } = readTimestamps(packet, isSound) ?? {};
      if (!isSound && this.#tracks.isPictureLeftOut) continue;
      if (isSound || kind !== "audio") this.#slides.note(packet, kind, dts, pts);
      if (!kind) continue;
      const span = (this.#spans[kind] ??= { first: dts, latest: pts });
      span.latest = Math.max(span.latest, pts);
    }
    this.#waiting.push(bytes);
    queueMicrotask(() => this.#flush());
  }

  close() {
    this.#player.destroy();
  }

  #flush() {
    const give = ({ buffer, length }) => {
      this.#offset += length;
      this.#loader?.onDataArrival(buffer, this.#offset - length, this.#offset);
    };
    while (this.#loader && this.#waiting.length > 0) give(this.#waiting.shift());
    if (this.#loader) this.#slides.release(this.#player, give);
  }
}
