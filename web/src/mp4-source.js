// Feeds a video element CMAF chunks, straight through Media Source Extensions.

import { mediaSourceClass } from "./media-source.js";
import { isAdts, lanesFor, wrapAdts } from "./mp4-tracks.js";
import { RecoveryPoints } from "./recovery-points.js";

/** Once this much has been shown and is still held, the older half goes. In seconds. */
const MAX_BEHIND_S = 30;
/** A tab that has never been seen may not open its source, and chunks must not pile up there. */
const MAX_WAITING = 200;
/** Sound in another layout comes a frame at a time, and this is about 20 s of that. */
const MAX_WAITING_SOUND = 1000;

/** The codecs without their profiles, such as "avc1,mp4a". */
const families = (type) => type.replace(/\.[\w.]+/g, "");

export class Mp4Source {
  #video;
  #onError;
  #url;
  /** For each source buffer: its `type`, the `buffer`, and what is `waiting`, since it does one thing at a time. */
  #lanes;
  #type;
  #recoveryPoints = new RecoveryPoints();
  /** Where on the element's timeline the first and the latest frame are, but for an edit list. */
  firstFrame;
  lastFrame;

  /** `init` has `bytes` and a `type`. `onError(isUnsupported)` is called if it can go no further. */
  constructor(video, init, onError) {
    [this.#video, this.#onError, this.#type] = [video, onError, init.type];
    this.#lanes = lanesFor(init).map((lane) => ({ ...lane, firstType: lane.type, waiting: [] }));
    const source = new (mediaSourceClass())();
    const open = () => {
      try {
        for (const lane of this.#lanes) lane.buffer = source.addSourceBuffer(lane.firstType);
      } catch ({ name }) {
        return this.#onError(name === "NotSupportedError");
      }
      for (const lane of this.#lanes) {
        lane.buffer.onupdateend = () => this.#flush(lane);
        this.#flush(lane);
      }
    };
    source.addEventListener("sourceopen", open, { once: true });
    video.src = this.#url = URL.createObjectURL(source);
    this.appendInit(init);
  }

  /** Whether it can go on with another rendition or encoder, which needs the same tracks. */
  accepts(init) {
    return (
      families(init.type) === families(this.#type) && lanesFor(init).length === this.#lanes.length
    );
  }

  get isCongested() {
    return this.#lanes.some(({ waiting }) => waiting.length > MAX_WAITING / 2);
  }

  appendInit(init) {
    this.#recoveryPoints.readInit(init.bytes);
    const types = lanesFor(init).map((it) => it.type);
    this.#lanes.forEach((lane, nth) => {
      const [bytes, isNewType] = [lane.pick(init.bytes), lane.type !== types[nth]];
      Object.assign(lane, { type: types[nth], usualInit: bytes, init: bytes });
      this.#enqueue(lane, (buffer) => {
        buffer.abort();
        if (isNewType) buffer.changeType?.(types[nth]);
        buffer.appendBuffer(bytes);
      });
    });
  }

  /**
   * A browser that meets a gap in the sound drops the picture up to the next keyframe, even if it has
   * just had one. So at a keyframe that `isSplice`, it is first made to forget where both had got to.
   */
  append(bytes, offset, isSplice, firstFrame, lastFrame) {
    if (isAdts(bytes)) return this.#appendAdts(bytes, offset);
    this.firstFrame ??= firstFrame;
    this.lastFrame = lastFrame ?? this.lastFrame;
    if (isSplice) this.#recoveryPoints.restart();
    const chunk = this.#recoveryPoints.applyToChunk(bytes);
    for (const lane of this.#lanes) {
      const own = lane.pick(chunk);
      if (own) this.#appendTo(lane, lane.usualInit, own, offset, isSplice);
    }
  }

  close() {
    for (const lane of this.#lanes.splice(0)) lane.waiting = [];
    this.#onError = () => {};
    URL.revokeObjectURL(this.#url);
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  #appendAdts(frame, time) {
    const sound = this.#lanes.find(({ type }) => type.includes('"mp4a'));
    if (!sound) return;
    const { init, chunk } = wrapAdts(frame, sound.usualInit);
    this.#appendTo(sound, init, chunk, time, false);
  }

  #appendTo(lane, init, chunk, offset, isSplice) {
    const isNewInit = init !== lane.init && String(init) !== String(lane.init);
    lane.init = init;
    if (isNewInit) this.#enqueue(lane, (buffer) => buffer.appendBuffer(init));
    this.#enqueue(lane, (buffer) => {
      if (isSplice) buffer.abort();
      if (buffer.timestampOffset !== offset) buffer.timestampOffset = offset;
      buffer.appendBuffer(chunk);
    });
  }

  #enqueue(lane, operation) {
    const most = lane === this.#lanes[1] ? MAX_WAITING_SOUND : MAX_WAITING;
    if (lane.waiting.push(operation) > most) this.#onError(false);
    queueMicrotask(() => this.#flush(lane));
  }

  #flush({ buffer, waiting }) {
    const now = this.#video.currentTime;
    if (!buffer || buffer.updating || waiting.length === 0) return;
    try {
      const isFull = buffer.buffered.length > 0 && now - buffer.buffered.start(0) > MAX_BEHIND_S;
      if (isFull) buffer.remove(0, now - MAX_BEHIND_S / 2);
      else waiting.shift()(buffer);
    } catch {
      this.#onError(false);
    }
  }
}
