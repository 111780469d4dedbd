// The fragment loader that hls.js is given. It answers from the swarm where it can, and leaves the
// rest, down to the missing end of a segment, to the loader that the site had before.

import { mayBeOtherVideo } from "./names.js";

/** How often a waiting request is reconsidered. */
const REVIEW_MS = 40;
/** A range from the CDN includes this much of what the swarm brought, to show that the two agree. */
const OVERLAP_BYTES = 256;
/** The CDN is asked for this much of an object that may be other video. See journals 632 and 820. */
const CHECKED_BYTES = 1024;
/** With less of an object than this, asking for only the rest is not worth a second kind of request. */
const LEAST_USEFUL_BYTES = 8192;
/** After a range has failed, none is asked for until this has passed. An outage looks just like a refusal. */
const RANGE_REST_MS = 60_000;

/** Whether a stretch of `CHECKED_BYTES` is mostly padding, which any two segments may have in common. */
const isPadding = (bytes, start) =>
  new Set(bytes.subarray(start, start + CHECKED_BYTES)).size < 128;

/** Where the last stretch ends that is not. */
function endOfCodedData(bytes) {
  let end = bytes.length;
  while (end >= 2 * CHECKED_BYTES && isPadding(bytes, end - CHECKED_BYTES)) end -= CHECKED_BYTES;
  return end;
}

/** Dates a load that has just ended as though the CDN had taken this long. */
function backdate(loading, latencyMs, transferMs) {
  loading.end = performance.now();
  loading.first = loading.end - transferMs;
  loading.start = loading.first - latencyMs;
}

/**
 * Returns a class for `config.fLoader`. `SiteLoader` is the one that it replaces, and `shared` is
 * what all its instances have in common: see `HlsSwarm`.
 */
export function loaderClass(SiteLoader, shared) {
  const { proof, scheduler, store, totals } = shared;
  const { meter } = scheduler;

  return class SwarmcastLoader {
    context = null;
    #config;
    /** For the whole object. Its `stats` are ours too. */
    #whole;
    #hasAskedForWhole = false;
    /** For a range of it. */
    #ranged;
    #timer;
    #policy;
    #callbacks;
    #request;

    constructor(config) {
      [this.#config, this.#whole] = [config, new SiteLoader(config)];
      this.stats = this.#whole.stats;
    }

    load(context, policy, callbacks) {
      [this.context, this.#policy, this.#callbacks] = [context, policy, callbacks];
      this.#request = shared.describe(this.#config, context);
      if (!this.#request) return this.#loadWhole();
      this.stats.loading.start = performance.now();
      // hls.js does not expect an answer before `load` has returned.
      const isInStore = scheduler.find(this.#request)?.hasEnded;
      if (isInStore) this.#timer = setTimeout(() => this.#review());
      else this.#review();
    }

    abort() {
      this.#stopWaiting();
      if (this.#hasAskedForWhole) return this.#whole.abort();
      this.stats.aborted = true;
      this.#callbacks?.onAbort?.(this.stats, this.context, null);
    }

    destroy() {
      this.#stopWaiting();
      this.#callbacks = undefined;
      this.#whole.destroy();
    }

    getCacheAge() {
      return this.#whole.getCacheAge?.() ?? null;
    }

    getResponseHeader(name) {
      return this.#whole.getResponseHeader?.(name) ?? null;
    }

    #stopWaiting() {
      clearTimeout(this.#timer);
      this.#ranged?.destroy();
      this.#ranged = undefined;
      shared.downloads.delete(this);
    }

    #review() {
      // Time spent waiting is not the line's, and hls.js would step down for it.
      const now = (this.stats.loading.start = performance.now());
      // The whole must come from the CDN anyway, so a wait would only drain the buffer.
      if (!proof.covers(this.#request, now)) return this.#loadWhole({ isEvidence: true });
      const hasRanges = now >= shared.rangesFrom;
      if (scheduler.shouldWait(this.#request, now, hasRanges)) {
        this.#timer = setTimeout(() => this.#review(), REVIEW_MS);
        return;
      }
      const object = scheduler.find(this.#request);
      const missing = object?.missing;
      const held = object ? object.total - (missing.end - missing.start) : 0;
      const isWhole = object && held === object.total;
      const isDoubtful = object && this.#isDoubtful(object);
      if (isWhole && !isDoubtful) this.#deliver(object.take(), held);
      else if ((isWhole || held >= LEAST_USEFUL_BYTES) && hasRanges)
        this.#loadRest(object, held, isDoubtful);
      else this.#loadWhole();
    }

    #isDoubtful(object) {
      return (
        mayBeOtherVideo(object.name, this.context.url) ||
        scheduler.mayBeOtherMatch(this.#request) ||
        scheduler.mayBeEarlier(object, this.#request)
      );
    }

    #loadWhole({ isEvidence = false } = {}) {
      const [measure, callbacks] = [this.#beginDownload(), { ...this.#callbacks }];
      const chunks = [];
      const onData = (data) => isEvidence && chunks.push(new Uint8Array(data).slice());
      // A progressive player takes the bytes away before success.
      callbacks.onProgress &&= (stats, context, data, ...details) => {
        onData(data);
        this.#callbacks?.onProgress(stats, context, data, ...details);
      };
      const onSuccess = (response, stats, ...details) => {
        if (!callbacks.onProgress) onData(response.data);
        if (isEvidence) proof.add(this.#request, chunks, performance.now());
        const rate = measure(stats, stats.loaded);
        const { start, first } = stats.loading;
        if (rate) backdate(stats.loading, first - start, meter.transferMs(stats.loaded, rate));
        if (this.#request) scheduler.onLoaded(this.#request);
        this.#callbacks.onSuccess(response, stats, ...details);
      };
      [this.#hasAskedForWhole, this.stats.loading.start] = [true, 0];
      this.#whole.load(this.context, this.#policy, { ...callbacks, onSuccess });
    }

    #loadRest(object, held, isDoubtful) {
      const isWhole = held === object.total;
      const overlapBytes = Math.min(isDoubtful ? CHECKED_BYTES : OVERLAP_BYTES, held);
      const beginning = object.bytes.subarray(0, object.missing.start);
      const checked = isDoubtful ? endOfCodedData(beginning) : beginning.length;
      const start = Math.max(checked - overlapBytes, 0);
      const end = isWhole ? checked : Math.min(object.missing.end + overlapBytes, object.total);
      const overlap = start > 0 ? start : end - overlapBytes;
      if (isDoubtful && isPadding(object.bytes, overlap)) return this.#loadWhole();
      // One byte more shows whether the CDN's begins alike, and is longer.
      const isLengthOpen = isDoubtful && end === object.total && !this.context.rangeEnd;
      const askedEnd = isLengthOpen ? end + 1 : end;
      const [bytes, measure] = [object.take(), this.#beginDownload()];
      const loadWhole = () => {
        this.#stopWaiting();
        this.#loadWhole();
      };
      // The CDN, or the site's rules for other origins, may not allow ranges.
      const giveUpRanges = (restMs = RANGE_REST_MS) => {
        shared.rangesFrom = performance.now() + restMs;
        loadWhole();
      };
      const refuse = () => {
        proof.onDifferent(object, this.#request);
        loadWhole();
      };
      const onSuccess = ({ data }, stats) => {
        const rest = new Uint8Array(data);
        measure(stats, object.total);
        const ours = bytes.subarray(overlap, overlap + overlapBytes);
        const agrees = ours.every((byte, nth) => byte === rest[overlap - start + nth]);
        if (rest.length > askedEnd - start) return giveUpRanges(Infinity);
        if (!agrees || rest.length !== end - start) return refuse();
        bytes.set(rest, start);
        this.#deliver(bytes, object.total - rest.length);
      };
      const base = this.context.rangeStart ?? 0;
      const range = { rangeStart: base + start, rangeEnd: base + askedEnd };
      this.#ranged = new SiteLoader(this.#config);
      this.#ranged.load({ ...this.context, ...range }, this.#policy, {
        onSuccess,
        // 416 says that the CDN's is shorter.
        onError: ({ code } = {}) =>
          (code === 416 ? refuse : code >= 500 ? loadWhole : giveUpRanges)(),
        onTimeout: loadWhole,
      });
    }

    /** Returns what to call when it ends, which returns the CDN's rate if it shows that. */
    #beginDownload() {
      const [request, swarmBytes] = [this.#request, store.receivedBytes];
      if (request?.isMain) shared.downloads.set(this, { request, began: performance.now() });
      return ({ loading, loaded }, objectBytes) => {
        shared.downloads.delete(this);
        totals.cdn += loaded;
        // A short range is over before TCP has found its speed.
        if (!request?.isMain || loaded < objectBytes / 2) return undefined;
        const seconds = (request.media.duration * loaded) / objectBytes;
        return meter.sample(loading, loaded, seconds, store.receivedBytes - swarmBytes);
      };
    }

    #deliver(bytes, fromSwarm) {
      const { stats, context } = this;
      totals.swarm += fromSwarm;
      scheduler.onLoaded(this.#request);
      backdate(stats.loading, meter.latencyMs, meter.transferMs(bytes.length));
      Object.assign(stats, { loaded: bytes.length, total: bytes.length, bwEstimate: meter.rate });
      // A progressive player has transferred the buffer by the time that it hears of success.
      const { onProgress, onSuccess } = this.#callbacks;
      onProgress?.(stats, context, bytes.buffer, null);
      const data = onProgress ? new ArrayBuffer(0) : bytes.buffer;
      onSuccess({ url: context.url, data, code: 200 }, stats, context, null);
    }
  };
}
