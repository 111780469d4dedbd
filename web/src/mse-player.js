// Verified video in, a steady picture out, by way of Media Source Extensions.

import { isStale, steer } from "./catch-up.js";
import { DiscontinuityDetector } from "./discontinuity.js";
import { IngestTimes } from "./ingest-times.js";
import { prepare } from "./media-source.js";
import { Mp4Source } from "./mp4-source.js";
import { TsSource } from "./ts-source.js";

/** The least in hand is taken over this many steps, which come this often: about three seconds. */
const MEMORY = 30;
const STEP_MS = 100;

const seconds = () => performance.now() / 1000;

export class MsePlayer {
  #video;
  #listener;
  #signal;
  #source;
  /** The source can go no further, and another is made at the next keyframe. */
  #broken = true;
  #init;
  #hasAppended = false;
  #discontinuities = new DiscontinuityDetector();
  #bufferLevels = [];
  #ingestTimes = new IngestTimes();
  /** When the frame on screen left the origin. In seconds. */
  #shown;
  /** The last frame to be painted was too old. After a freeze, the video's clock runs ahead of its frames. */
  #isFrameStale = false;
  /** The viewer has paused it, or has yet to start it. */
  isPaused;

  /** `listener` has `needsTap()`, `undecodable()`, `stale(isStale)` and `reset()`. */
  constructor(video, listener, signal) {
    [this.#video, this.#listener, this.#signal] = [video, listener, signal];
    prepare(video, signal);
    this.isPaused = video.paused && !video.autoplay;
    video.addEventListener("pause", () => (this.isPaused = video.paused), { signal });
    video.addEventListener("play", () => this.#onPlay(), { signal });
    video.addEventListener("loadedmetadata", () => this.#step(), { signal });
    video.addEventListener("error", () => this.#onError(false), { signal });
    const stepper = setInterval(() => this.#step(), STEP_MS);
    // A page that wakes from a freeze may be painted before its timers run.
    const onFrame = (_, { mediaTime }) => {
      const left = this.#ingestTimes.shown(mediaTime, this.#bufferEnd, true);
      this.#isFrameStale = isStale(seconds() - left);
      if (this.#isFrameStale || isStale(this.delay)) listener.stale(true);
      frameRequest = video.requestVideoFrameCallback?.(onFrame);
    };
    let frameRequest = video.requestVideoFrameCallback?.(onFrame);
    signal.addEventListener("abort", () => {
      clearInterval(stepper);
      video.cancelVideoFrameCallback?.(frameRequest);
      this.#stop();
    });
  }

  /** About how many seconds the picture is behind the origin. */
  get delay() {
    return seconds() - (this.#shown ?? seconds());
  }

  /** How many seconds of video are still to be shown. */
  get bufferLevel() {
    return this.#bufferEnd === undefined ? 0 : this.#bufferEnd - this.#video.currentTime;
  }

  get #bufferEnd() {
    const { buffered } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) : undefined;
  }

  appendTs(bytes, keyframe) {
    if (this.#discontinuities.jumps(bytes) || this.#source instanceof Mp4Source)
      this.#broken = true;
    this.#append(keyframe, (onError) => new TsSource(this.#video, onError), bytes);
  }

  appendInit(bytes, type) {
    this.#init = { bytes, type };
    this.#broken ||= !this.#source?.accepts?.(this.#init);
    if (!this.#broken) this.#source.appendInit(this.#init);
  }

  appendChunk(bytes, keyframe, offset, isSeamless) {
    const createSource = (onError) => new Mp4Source(this.#video, this.#init, onError);
    this.#append(keyframe, createSource, bytes, offset, keyframe && !isSeamless);
  }

  /** The generation whose video has just been appended left the origin at `time`, in the page's seconds. */
  play(time) {
    if (this.#hasAppended) this.#ingestTimes.append(time, this.#bufferEnd);
    this.#hasAppended = false;
  }

  /** CMAF chunks come with the gap closed, but mpegts.js must start afresh. */
  skip() {
    this.#ingestTimes.skip();
    this.#broken ||= this.#source instanceof TsSource;
    // The sound's share of the gap may show only after the keyframe, and is no second break.
    this.#discontinuities = new DiscontinuityDetector();
  }

  #append(keyframe, createSource, ...media) {
    // A live picture has nowhere to wait, so after a long pause it starts afresh.
    this.#broken ||= this.isPaused && isStale(this.delay);
    if (this.#broken && (!keyframe || (this.isPaused && this.#source))) return;
    if (this.#broken && !this.#signal.aborted) this.#listener.reset();
    if (this.#signal.aborted) return;
    if (this.#broken) {
      this.#stop();
      [this.#broken, this.#bufferLevels, this.#ingestTimes] = [false, [], new IngestTimes()];
      this.#source = createSource((isUnsupported) => this.#onError(isUnsupported));
      if (!this.isPaused) this.resume();
    }
    this.#source.append(...media);
    this.#hasAppended = true;
  }

  #onPlay() {
    this.isPaused = false;
    this.#dropIfStale();
    this.#step();
  }

  /** What is left from before a long pause is too old to show. A seek past it would keep its last frame up. */
  #dropIfStale() {
    if (this.#broken && isStale(this.delay)) this.#stop();
  }

  #onError(isUnsupported) {
    this.#broken = true;
    if (isUnsupported) this.#listener.undecodable();
  }

  #stop() {
    this.#source?.close();
    [this.#source, this.#broken] = [undefined, true];
  }

  #step() {
    const video = this.#video;
    const { buffered } = video;
    if (buffered.length > 0) {
      // It has stopped at a hole, or before the first frame.
      const starts = Array.from(buffered, (_, nth) => buffered.start(nth));
      const start = starts.find((it) => it > video.currentTime);
      if (start !== undefined && video.readyState < video.HAVE_FUTURE_DATA) {
        video.currentTime = start;
      }
      const { bufferLevel } = this;
      this.#shown = this.#ingestTimes.shown(video.currentTime, this.#bufferEnd, video.seeking);
      this.#bufferLevels = [bufferLevel, ...this.#bufferLevels.slice(0, MEMORY)];
      const { jump, rate } = steer(this.delay, bufferLevel, Math.min(...this.#bufferLevels));
      if (jump > 0 && !this.isPaused && !video.seeking) {
        video.currentTime += jump;
        this.#shown = this.#ingestTimes.shown(video.currentTime, this.#bufferEnd, true);
        this.#bufferLevels = [];
      }
      if (video.playbackRate !== rate) video.playbackRate = rate;
    }
    this.#listener.stale(this.#isFrameStale || isStale(this.delay));
  }

  /** Plays with sound if the browser allows, or else without. */
  async resume() {
    this.isPaused = false;
    this.#dropIfStale();
    try {
      await this.#video.play();
    } catch ({ name }) {
      if (name !== "NotAllowedError") return;
      if (this.#video.muted) return this.#listener.needsTap();
      this.#video.muted = true;
      await this.resume();
    }
  }
}
