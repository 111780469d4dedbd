// Decides, for each request of the player's, whether the swarm is worth waiting for any longer.
// See journal 204.

import { CdnMeter } from "./cdn-meter.js";
import { hashOf, isInRoot, mayBeOtherVideo, namesOf } from "./names.js";
import { ANY_STREAM } from "./proof.js";

/** The buffer that is left when the CDN's answer is due: half of what is asked for, within these. */
const RESERVE_S = { least: 0.7, most: 2 };
/** The CDN is allowed this many times as long as it usually takes. */
const CDN_SAFETY = 2;
/** A swarm that has brought nothing for this long is not waited for. */
const SILENCE_MS = 2000;
/** If an object has not begun to come this long after the player asked, the swarm does not carry it. */
const START_PATIENCE_MS = 4000;
/** For this long after we begin to join it, the swarm is expected to carry everything. */
const JOIN_PATIENCE_MS = 4000;
/** The swarm carries a track if it has brought any of this much of what the player last loaded. */
const RECENT_S = 6;
const REMEMBERED_LOADS = 256;
/** A player below its best quality gets one load from the CDN this often, to learn of a faster line. */
const PROBE_INTERVAL_MS = 60_000;
/** Audio's size is guessed from this rate, in bit/s, until it begins to come. */
const AUDIO_RATE = 256_000;

export class Scheduler {
  meter = new CdnMeter();
  /** The `URL` of the folder that names are relative to. */
  root;
  /** When we began to join the swarm, while we are in it. */
  joinedAt = -Infinity;
  #hls;
  #store;
  /** The site vouches that no query chooses other video. No sample could show that: see journal 921. */
  #ignoresQuery;
  /** The requests that have been answered, newest first. */
  #loaded = [];

  constructor(hls, store, { ignoreQuery = false } = {}) {
    [this.#hls, this.#store, this.#ignoresQuery] = [hls, store, ignoreQuery];
  }

  /** What we need to know of an hls.js loader's `context`, or nothing if the swarm never has such. */
  describe(context, now) {
    const { frag, part } = context;
    if (frag.sn === "initSegment" || !["main", "audio"].includes(frag.type)) return undefined;
    this.meter.assume(this.#hls);
    const [isMain, media] = [frag.type === "main", part ?? frag];
    const isUsable = (name) => this.#ignoresQuery || !mayBeOtherVideo(name, context.url);
    const names = namesOf(context, this.root, this.#store.hostOf).filter(isUsable);
    // A second request is a retry or a rewind, or its name has been used again for other video.
    const isRepeat = this.#loaded.some((earlier) => earlier.names.includes(names[0]));
    const rate = isMain ? this.#hls.levels[frag.level]?.bitrate : AUDIO_RATE;
    const isRelative = isInRoot(context.url, this.root, this.#store.hostOf);
    return {
      names,
      // What is in one folder, and between the same two discontinuities, comes from one source.
      scope: isRelative ? `${frag.cc} ${this.root}` : ANY_STREAM,
      media,
      isMain,
      track: `${frag.type} ${frag.level}`,
      askedAt: now,
      likelyBytes: ((rate || 0) * media.duration) / 8,
      mustUseCdn: isRepeat || (isMain && this.#isProbeDue(frag.level, now)),
    };
  }

  /** What the swarm has brought of it. */
  find(request) {
    const object = request.mustUseCdn ? undefined : this.#store.find(request.names);
    return object?.bytes && object;
  }

  /** Whether `object` may be an earlier one of that name, as when it came well before the playlist listed this. */
  mayBeEarlier(object, { media, askedAt }) {
    const { edge, targetduration } = this.#hls.latestLevelDetails ?? {};
    const listedAt = askedAt - 1000 * (edge - media.start - media.duration);
    return this.#store.hasReusedName || object.beganAt < listedAt - 1000 * targetduration;
  }

  /** Whether its name is relative to another folder than the origin's. That may be a token, or another match. */
  mayBeOtherMatch({ scope }) {
    const { rootHash } = this.#store;
    return Boolean(rootHash) && scope !== ANY_STREAM && rootHash !== hashOf(this.root.pathname);
  }

  /** Unless the CDN `hasRanges`, it must have time to send the whole. */
  shouldWait(request, now, hasRanges) {
    const object = this.find(request);
    const isComing = object
      ? !object.hasEnded && now - object.grewAt < SILENCE_MS
      : this.#isExpected(request, now);
    const range = hasRanges ? object?.missing : undefined;
    const missing = range ? range.end - range.start : (object?.total ?? request.likelyBytes);
    return isComing && this.#secondsToSpare(request, missing) > 0;
  }

  onLoaded(request) {
    this.#loaded = [request, ...this.#loaded].slice(0, REMEMBERED_LOADS);
  }

  /** False for ads, other languages and the past, since the swarm did not bring what came before. */
  #isExpected({ track, askedAt, mustUseCdn }, now) {
    if (mustUseCdn || now - askedAt > START_PATIENCE_MS) return false;
    // A swarm that we are only now joining has had no chance to.
    if (askedAt - this.joinedAt < JOIN_PATIENCE_MS) return true;
    if (now - this.#store.heardAt >= SILENCE_MS) return false;
    let seconds = 0;
    for (const earlier of this.#loaded.filter((it) => it.track === track)) {
      if (this.#store.find(earlier.names)) return true;
      if ((seconds += earlier.media.duration) >= RECENT_S) break;
    }
    return false;
  }

  /** How much longer we can wait, and still get `missingBytes` from the CDN in good time. */
  #secondsToSpare({ media: { start, duration }, isMain }, missingBytes) {
    const video = this.#hls.media;
    if (!video || video.seeking) return 0;
    // hls.js sometimes dates the newest parts a segment too early, and the buffer then knows better.
    const buffered = (isMain && this.#hls.mainForwardBufferInfo?.len) || 0;
    const ahead = Math.max(start - video.currentTime, buffered);
    const untilNeeded = ahead / Math.max(video.playbackRate, 1);
    const fetchMs = this.meter.latencyMs + this.meter.transferMs(missingBytes);
    const reserve = Math.min(Math.max(duration / 2, RESERVE_S.least), RESERVE_S.most);
    return untilNeeded - reserve - (CDN_SAFETY * fetchMs) / 1000;
  }

  #isProbeDue(level, now) {
    const couldRise = this.#hls.autoLevelEnabled && level < this.#hls.maxAutoLevel;
    return couldRise && now - this.meter.measuredAt > PROBE_INTERVAL_MS;
  }
}
