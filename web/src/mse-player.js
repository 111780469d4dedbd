// Verified MPEG-TS in, a steady picture out, by way of mpegts.js and Media Source Extensions.

import mpegts from "mpegts.js";
import { DiscontinuityDetector } from "./discontinuity.js";
import { isStale, steer } from "./catch-up.js";

/** The least in hand is taken over this many steps, which come this often: about three seconds. */
const MEMORY = 30;
const STEP_MS = 100;

mpegts.LoggingControl.enableAll = false;

const seconds = () => performance.now() / 1000;

export const canPlay = () => mpegts.isSupported();

/** Our end of the library's input. Bytes wait here until it is ready for them. */
function createFeed() {
  const waiting = [];
  let loader;
  let offset = 0;
  const flush = () => {
    while (loader && waiting.length > 0) {
      const { buffer, length } = waiting.shift();
      offset += length;
      loader.onDataArrival(buffer, offset - length, offset);
    }
  };
  class Loader extends mpegts.BaseLoader {
    open() {
      this._status = mpegts.LoaderStatus.kBuffering;
      loader = this;
      queueMicrotask(flush);
    }
    abort() {
      loader = undefined;
    }
  }
  const push = (bytes) => {
    waiting.push(bytes.slice());
    queueMicrotask(flush);
  };
  return { Loader, push };
}

export class MsePlayer {
  #video;
  #still;
  #listener;
  #player;
  #feed;
  /** After a skip or a discontinuity, nothing can be decoded before the next keyframe. */
  #broken = true;
  #discontinuities = new DiscontinuityDetector();
  #bufferLevels = [];
  /** When the newest generation, and the frame on screen, left the origin. In seconds. */
  #ingestTime = {};

  /** `still` is a canvas over the video. `listener` has `needsTap()` and `undecodable()`. */
  constructor(video, still, listener, signal) {
    [this.#video, this.#still, this.#listener] = [video, still, listener];
    video.addEventListener("loadedmetadata", () => this.#step(), { signal });
    video.addEventListener("loadeddata", () => (still.hidden = true), { signal });
    video.addEventListener("error", () => this.skip(), { signal });
    const stepper = setInterval(() => this.#step(), STEP_MS);
    signal.addEventListener("abort", () => {
      clearInterval(stepper);
      this.#stop();
    });
  }

  /** About how many seconds the picture is behind the origin. */
  get delay() {
    return seconds() - (this.#ingestTime.shown ?? seconds());
  }

  /** How many seconds of video are still to be shown. */
  get bufferLevel() {
    const { buffered, currentTime } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) - currentTime : 0;
  }

  play(bytes, keyframe, delay) {
    if (this.#discontinuities.jumps(bytes)) this.skip();
    if (this.#broken && !keyframe) return;
    if (this.#broken) this.#restart();
    this.#feed.push(bytes);
    this.#ingestTime.newest = seconds() - delay;
  }

  skip() {
    this.#broken = true;
  }

  /** A fresh decoder has no timestamps to reconcile. The last frame stays up until it has one. */
  #restart() {
    this.#stop();
    [this.#feed, this.#broken, this.#bufferLevels] = [createFeed(), false, []];
    const options = {
      customLoader: this.#feed.Loader,
      enableStashBuffer: false,
      lazyLoad: false,
      autoCleanupSourceBuffer: true,
      autoCleanupMaxBackwardDuration: 30,
      autoCleanupMinBackwardDuration: 15,
    };
    this.#player = mpegts.createPlayer({ type: "mpegts", isLive: true, url: "swarm" }, options);
    this.#player.on(mpegts.Events.ERROR, (_, detail, info) => {
      this.skip();
      const unsupported = /Unsupported/.test(detail) || /addSourceBuffer/.test(info?.msg);
      if (unsupported) this.#listener.undecodable();
    });
    this.#player.attachMediaElement(this.#video);
    this.#player.load();
    this.resume();
  }

  #stop() {
    const [video, still] = [this.#video, this.#still];
    if (video.readyState >= video.HAVE_CURRENT_DATA && video.videoWidth > 0) {
      Object.assign(still, { width: video.videoWidth, height: video.videoHeight, hidden: false });
      still.getContext("2d").drawImage(video, 0, 0);
    }
    this.#player?.destroy();
    this.#player = undefined;
  }

  #step() {
    const video = this.#video;
    const { buffered } = video;
    if (buffered.length > 0) {
      const start = buffered.start(buffered.length - 1);
      if (video.currentTime < start && video.readyState < video.HAVE_FUTURE_DATA) {
        video.currentTime = start;
      }
      const { bufferLevel } = this;
      this.#ingestTime.shown = this.#ingestTime.newest - bufferLevel;
      this.#bufferLevels = [bufferLevel, ...this.#bufferLevels.slice(0, MEMORY)];
      const { jump, rate } = steer(this.delay, bufferLevel, Math.min(...this.#bufferLevels));
      if (jump > 0) {
        video.currentTime += jump;
        [this.#ingestTime.shown, this.#bufferLevels] = [this.#ingestTime.shown + jump, []];
      }
      if (video.playbackRate !== rate) video.playbackRate = rate;
      // The browser may pause it, and a live picture has nowhere to wait.
      if (video.paused && !this.#broken) this.resume();
    }
    video.parentElement.classList.toggle("stale", isStale(this.delay));
  }

  /** Plays with sound if the browser allows, or else without. */
  async resume() {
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
