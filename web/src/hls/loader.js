// The fragment loader that hls.js is given. It answers from the swarm where it can, and leaves the
// rest, down to the missing end of a segment, to the loader that the site had before.

import { Load } from "./load.js";

/** What the loader needs to know of a request's `context`, or nothing if the swarm never has such. */
function describe(hls, { url, frag, part, rangeStart, rangeEnd }) {
  const playlist = hls.latestLevelDetails;
  const isMedia = frag.sn !== "initSegment" && ["main", "audio"].includes(frag.type);
  if (!playlist?.live || !isMedia) return undefined;
  const [isMain, { start, duration }] = [frag.type === "main", part ?? frag];
  return {
    url: new URL(url, globalThis.document?.baseURI).href,
    rangeStart: rangeStart ?? 0,
    rangeEnd: rangeEnd ?? 0,
    isMain,
    track: frag.level,
    timeline: frag.cc,
    durationMs: 1000 * duration,
    behindEdgeMs: 1000 * (playlist.edge - start - duration),
    targetMs: 1000 * playlist.targetduration,
    bandwidth: isMain ? Number(hls.levels[frag.level]?.attrs?.BANDWIDTH ?? 0) : 0,
    couldRise: Boolean(hls.autoLevelEnabled) && frag.level < hls.maxAutoLevel,
  };
}

function untilNeededMs(hls, { frag, part }) {
  const video = hls.media;
  if (!video || video.seeking) return 0;
  // hls.js sometimes dates the newest parts a segment too early, and the buffer then knows better.
  const buffered = (frag.type === "main" && hls.mainForwardBufferInfo?.len) || 0;
  const ahead = Math.max((part ?? frag).start - video.currentTime, buffered);
  return (1000 * ahead) / Math.max(video.playbackRate, 1);
}

const timingOf = ({ start, first, end }) => ({ latencyMs: first - start, transferMs: end - first });

/** Dates a load that has just ended as though the CDN had taken this long. */
function backdate(loading, { latencyMs, transferMs }) {
  loading.end = performance.now();
  loading.first = loading.end - transferMs;
  loading.start = loading.first - latencyMs;
}

function join(chunks) {
  const whole = new Uint8Array(chunks.reduce((sum, it) => sum + it.length, 0));
  chunks.reduce((offset, it) => (whole.set(it, offset), offset + it.length), 0);
  return whole;
}

/** Returns a class for the `config.fLoader` of `hls`. `SiteLoader` is the one that it replaces. */
export function loaderClass(SiteLoader, hls, engine) {
  return class SwarmcastLoader {
    context = null;
    #config;
    /** For the whole object. Its `stats` are ours too. */
    #whole;
    #hasAskedForWhole = false;
    /** For a range of it. */
    #ranged;
    #policy;
    #callbacks;
    #load;

    constructor(config) {
      [this.#config, this.#whole] = [config, new SiteLoader(config)];
      this.stats = this.#whole.stats;
    }

    load(context, policy, callbacks) {
      [this.context, this.#policy, this.#callbacks] = [context, policy, callbacks];
      // The player of an interstitial has a copy of the configuration.
      const wanted = this.#config === hls.config ? describe(hls, context) : undefined;
      if (wanted) engine.call((core) => core.assume(hls.bandwidthEstimate, hls.ttfbEstimate || 0));
      this.#load = new Load(engine, wanted, {
        untilNeededMs: () => {
          // Time spent waiting is not the line's, and hls.js would step down for it.
          this.stats.loading.start = performance.now();
          return untilNeededMs(hls, context);
        },
        fetchWhole: (isEvidence) => this.#fetchWhole(isEvidence),
        fetchRange: (start, end) => this.#fetchRange(start, end),
        deliver: (bytes, timing) => this.#deliver(bytes, timing),
      });
      this.#load.start();
    }

    abort() {
      this.#load?.cancel();
      this.#dropRange();
      if (this.#hasAskedForWhole) return this.#whole.abort();
      this.stats.aborted = true;
      this.#callbacks?.onAbort?.(this.stats, this.context, null);
    }

    destroy() {
      this.#load?.cancel();
      this.#dropRange();
      this.#callbacks = undefined;
      this.#whole.destroy();
    }

    getCacheAge() {
      return this.#whole.getCacheAge?.() ?? null;
    }

    getResponseHeader(name) {
      return this.#whole.getResponseHeader?.(name) ?? null;
    }

    #dropRange() {
      this.#ranged?.destroy();
      this.#ranged = undefined;
    }

    #fetchWhole(isEvidence) {
      this.#dropRange();
      const [callbacks, chunks] = [{ ...this.#callbacks }, []];
      const onData = (data) => isEvidence && chunks.push(new Uint8Array(data).slice());
      // A progressive player takes the bytes away before success.
      callbacks.onProgress &&= (stats, context, data, ...details) => {
        onData(data);
        this.#callbacks?.onProgress(stats, context, data, ...details);
      };
      const onSuccess = (response, stats, ...details) => {
        if (!callbacks.onProgress) onData(response.data);
        const [timing, evidence] = [timingOf(stats.loading), isEvidence ? join(chunks) : undefined];
        const transferMs = this.#load.onWhole(stats.loaded, timing, evidence);
        backdate(stats.loading, { ...timing, transferMs });
        this.#callbacks.onSuccess(response, stats, ...details);
      };
      [this.#hasAskedForWhole, this.stats.loading.start] = [true, 0];
      this.#whole.load(this.context, this.#policy, { ...callbacks, onSuccess });
    }

    #fetchRange(rangeStart, rangeEnd) {
      const load = this.#load;
      this.#ranged = new SiteLoader(this.#config);
      this.#ranged.load({ ...this.context, rangeStart, rangeEnd }, this.#policy, {
        onSuccess: ({ data }, stats) => load.onRange(new Uint8Array(data), timingOf(stats.loading)),
        onError: ({ code } = {}) => load.onRangeFailed(code ?? 0),
        onTimeout: () => load.onRangeFailed(),
      });
    }

    #deliver(bytes, timing) {
      const { stats, context } = this;
      backdate(stats.loading, timing);
      const bwEstimate = (8000 * bytes.length) / Math.max(timing.transferMs, 0.001);
      Object.assign(stats, { loaded: bytes.length, total: bytes.length, bwEstimate });
      // A progressive player has transferred the buffer by the time that it hears of success.
      const { onProgress, onSuccess } = this.#callbacks;
      onProgress?.(stats, context, bytes.buffer, null);
      const data = onProgress ? new ArrayBuffer(0) : bytes.buffer;
      onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
    }
  };
}
