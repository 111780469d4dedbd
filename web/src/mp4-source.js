// Feeds a video element CMAF chunks, straight through Media Source Extensions.

import { mediaSourceClass } from "./media-source.js";
import { RecoveryPoints } from "./recovery-points.js";

/** Once this much has been shown and is still held, the older half goes. In seconds. */
const MAX_BEHIND_S = 30;
/** A tab that has never been seen may not open its source, and chunks must not pile up there. */
const MAX_WAITING = 200;

/** The codecs without their profiles, such as "avc1,mp4a". */
const families = (type) => type.replace(/\.[\w.]+/g, "");

export class Mp4Source {
  #video;
  #onError;
  #url;
  #buffer;
  #type;
  #recoveryPoints = new RecoveryPoints();
  /** What is to be done to the buffer, which takes one operation at a time. */
  #waiting = [];
  /** Where on the element's timeline the first and the latest frame are, but for an edit list. */
  firstFrame;
  lastFrame;

  /** `init` has `bytes` and a `type`. `onError(isUnsupported)` is called if it can go no further. */
  constructor(video, init, onError) {
    [this.#video, this.#onError, this.#type] = [video, onError, init.type];
    const source = new (mediaSourceClass())();
    const open = () => {
      try {
        this.#buffer = source.addSourceBuffer(init.type);
      } catch ({ name }) {
        return this.#onError(name === "NotSupportedError");
      }
      this.#buffer.onupdateend = () => this.#flush();
      this.#flush();
    };
    source.addEventListener("sourceopen", open, { once: true });
    video.src = this.#url = URL.createObjectURL(source);
    this.appendInit(init);
  }

  /** Whether it can go on with another rendition or encoder, which needs the same tracks. */
  accepts({ type }) {
    return families(type) === families(this.#type);
  }

  appendInit({ bytes, type }) {
    const isNewType = type !== this.#type;
    this.#type = type;
    this.#recoveryPoints.readInit(bytes);
    this.#enqueue((buffer) => {
      buffer.abort();
      if (isNewType) buffer.changeType?.(type);
      buffer.appendBuffer(bytes);
    });
  }

  /**
   * A browser that meets a gap in the sound drops the picture up to the next keyframe, even if it has
   * just had one. So at a keyframe that `isSplice`, it is first made to forget where both had got to.
   */
  append(bytes, offset, isSplice, firstFrame, lastFrame) {
    this.firstFrame ??= firstFrame;
    this.lastFrame = lastFrame ?? this.lastFrame;
    if (isSplice) this.#recoveryPoints.restart();
    const chunk = this.#recoveryPoints.applyToChunk(bytes);
    this.#enqueue((buffer) => {
      if (isSplice) buffer.abort();
      if (buffer.timestampOffset !== offset) buffer.timestampOffset = offset;
      buffer.appendBuffer(chunk);
    });
  }

  close() {
    [this.#waiting, this.#buffer, this.#onError] = [[], undefined, () => {}];
    URL.revokeObjectURL(this.#url);
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  #enqueue(operation) {
    if (this.#waiting.push(operation) > MAX_WAITING) this.#onError(false);
    queueMicrotask(() => this.#flush());
  }

  #flush() {
    const [buffer, now] = [this.#buffer, this.#video.currentTime];
    if (!buffer || buffer.updating || this.#waiting.length === 0) return;
    try {
      const isFull = buffer.buffered.length > 0 && now - buffer.buffered.start(0) > MAX_BEHIND_S;
      if (isFull) buffer.remove(0, now - MAX_BEHIND_S / 2);
      else this.#waiting.shift()(buffer);
    } catch {
      this.#onError(false);
    }
  }
}
