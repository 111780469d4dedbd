// Verified MPEG-TS in, a steady picture out, by way of mpegts.js and Media Source Extensions.

import mpegts from "mpegts.js";

/** Play starts, and restarts after a stall, with this many seconds in hand. */
const STARTING_CUSHION_S = 0.5;
/** It then drifts until the least that it has in hand is within this range. */
const CUSHION_S = { least: 0.8, most: 1.5 };
const DRIFT = 0.05;
/** How many recent appends the least is taken over: about three seconds. */
const MEMORY = 20;
/** Rather than show a picture older than this, it jumps ahead. */
const MOST_DELAY_S = 7.6;

mpegts.LoggingControl.enableAll = false;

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

export class Picture {
  #video;
  #still;
  #listener;
  #player;
  #feed;
  /** Something was skipped, so nothing can be decoded before the next keyframe. */
  #broken = true;
  #cushions = [];
  #delay = 0;

  /** `still` is a canvas over the video. `listener` has `needsTap()` and `undecodable()`. */
  constructor(video, still, listener, signal) {
    [this.#video, this.#still, this.#listener] = [video, still, listener];
    video.addEventListener("loadeddata", () => (still.hidden = true), { signal });
    video.addEventListener("waiting", () => this.#cushion < 0.2 && video.pause(), { signal });
    video.addEventListener("error", () => this.skip(), { signal });
    signal.addEventListener("abort", () => this.#stop());
  }

  /** About how many seconds the picture is behind the origin. */
  get delay() {
    return this.#delay + this.#cushion;
  }

  get #cushion() {
    const { buffered, currentTime } = this.#video;
    return buffered.length > 0 ? buffered.end(buffered.length - 1) - currentTime : 0;
  }

  play(bytes, keyframe, delay) {
    if (this.#broken && !keyframe) return;
    if (this.#broken) this.#restart();
    this.#feed.push(bytes);
    this.#delay = delay;
    this.#steer();
  }

  skip() {
    this.#broken = true;
  }

  /** A fresh decoder has no timestamps to reconcile. The last frame stays up until it has one. */
  #restart() {
    this.#stop();
    [this.#feed, this.#broken, this.#cushions] = [createFeed(), false, []];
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

  /** Keeps a little video in hand: enough to ride out a late generation, and no more. */
  #steer() {
    const video = this.#video;
    const { buffered } = video;
    if (buffered.length === 0) return;
    const start = buffered.start(buffered.length - 1);
    const tooFarBehind = this.delay > MOST_DELAY_S || this.#cushion > 2 * CUSHION_S.most;
    if (tooFarBehind && this.#cushion > STARTING_CUSHION_S) {
      video.currentTime += this.#cushion - STARTING_CUSHION_S / 2;
      this.#cushions = [];
    } else if (video.currentTime < start && video.readyState < video.HAVE_FUTURE_DATA) {
      video.currentTime = start;
    }
    if (video.paused && (this.#cushion >= STARTING_CUSHION_S || tooFarBehind)) this.resume();

    this.#cushions = [this.#cushion, ...this.#cushions.slice(0, MEMORY)];
    const least = Math.min(...this.#cushions);
    const slower = least < CUSHION_S.least && this.delay < MOST_DELAY_S - 1;
    const rate = slower ? 1 - DRIFT : least > CUSHION_S.most ? 1 + DRIFT : 1;
    if (video.playbackRate !== rate) video.playbackRate = rate;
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
