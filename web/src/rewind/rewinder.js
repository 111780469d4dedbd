// Takes a viewer away from live video, and back. Only their own pause or seek does so.
//
// Meanwhile they stay in the swarm and forward live video, unless that helps nobody. Times are
// dates: seconds since 1970, by the origin's clock. See journal 1443.

// @ts-ignore: `make web` writes this file, and the lints may run first.
import init, { Replayer } from "../../core/core.js";
import { isPaid } from "../ticket.js";
import { Backlog } from "./backlog.js";
import { renditionOf } from "./generation.js";
import { Log, Refused, sleep } from "./log.js";
import { Memory } from "./memory.js";
import { Playback } from "./playback.js";
import { Reader } from "./reader.js";
import { Stage } from "./stage.js";

/**
 * @typedef {import("./stage.js").Call} Call
 * @typedef {[state: string, detail?: unknown]} Told
 * @typedef {object} SessionParts
 * @property {string} link
 * @property {HTMLVideoElement} video
 * @property {any} player The `MsePlayer`.
 * @property {import("./stage.js").Display} display
 * @property {AbortSignal} signal
 * @property {() => any} settings
 * @property {() => any} swarmStats Nothing, once it is out of the swarm.
 * @property {() => void} clear The element is about to get another timeline.
 * @property {(earlier: number) => () => void} carryCues See `TimedEvents.carry`.
 * @property {(state: string, detail?: unknown) => void} showState
 * @property {() => void} leaveSwarm
 * @property {() => void} rejoin Begins a new session.
 */

const STEP_MS = { usual: 100, seeking: 10 };
/** The live player makes up for a shorter pause by itself. */
const SHORT_PAUSE_MS = 1000;
/** After a pause it goes on from this much earlier, since a generation's frames share one date. */
const OVERLAP_S = 0.2;
/** To seek this near to live is to go live. */
const NEAR_LIVE_S = 1;
/** A session opens at a keyframe, so its timeline may at first end this many seconds short of live. */
const CATCHING_UP_S = 10;
/** A seek back into a gap that ended under this many seconds ago goes as far before the gap. */
const LEAST_STEP_S = 5;
/** What a live player has in hand, in seconds. */
const IN_HAND_S = { least: 0.6, most: 2 };
/** If the backlog has given no picture by then, the live player is left to recover by itself. */
const LONGEST_RETURN_MS = 2000;
/** Live video that has not come for this long is no longer waited for. */
const LIVE_PATIENCE_MS = 8000;
/** A stall is shown after this long. */
const STALL_MS = 700;
/** Someone who has no use for live video, and passes none on, leaves the swarm after this long. */
const USELESS_MS = 30_000;
/** As in the core's `Ceiling`. */
const NEARLY_FILLS = 0.9;
const ASK_AGAIN_MS = 5000;
const FATAL = /^(ticket-|version-|bad-link|no-video|no-key|no-core|site-policy)/;

/** @type {Promise<unknown> | undefined} */
let instantiating;

export class Rewinder {
  #session;
  #replayer;
  #onChange;
  #memory = new Memory();
  #backlog = new Backlog();
  #log;
  #stage;
  /** The oldest video that the origin has, by its manifests. */
  #from = Infinity;
  #keptAt = -Infinity;
  /** The last live generation was not to be kept, so the origin no longer offers rewinding. */
  #isWithdrawn = false;
  #isKept = false;
  #isRemoved = false;
  /** @type {{date: number, since: number} | undefined} */
  #pause;
  /** @type {Playback | undefined} */
  #playback;
  #spell = new AbortController();
  /** Whether live calls are kept from the player. */
  #isAway = false;
  /** @type {number | undefined} */
  #returningSince;
  #inHand = IN_HAND_S.least;
  #movedAt = 0;
  #ticketTestedAt = 0;
  #useful = { at: 0, forwarded: 0 };
  #hasLeftSwarm = false;
  #isOver = false;
  /** The live stream has ended. It goes on saying so, even if the link has since resumed. */
  #hasEnded = false;
  #mayHaveMissedEnd = false;
  /**
   * The broadcast's last date, when it was first found to be over.
   * @type {number | undefined}
   */
  #overAt;
  /** @type {string | undefined} */
  #denial;
  /**
   * Where the viewer was at the denial, unless they were live.
   * @type {number | undefined}
   */
  #deniedAt;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {WebAssembly.Module} core
   * @param {SessionParts} session
   * @param {() => void} onChange The state may have changed.
   */
  static async start(core, session, onChange) {
    await (instantiating ??= init({ module_or_path: core }));
    return new Rewinder(Replayer.of(session.link), session, onChange);
  }

  /**
   * @param {any} replayer
   * @param {SessionParts} session
   * @param {() => void} onChange
   */
  constructor(replayer, session, onChange) {
    this.#replayer = replayer;
    this.#session = session;
    this.#onChange = onChange;
    this.#log = new Log(replayer, session);
    this.#stage = new Stage(session);
    const { video, signal } = session;
    video.addEventListener("pause", () => this.#onPause(session.player.isStale), { signal });
    video.addEventListener("play", () => this.#onPlay(), { signal });
    // A hidden page's timers are slowed, but not these.
    video.addEventListener("timeupdate", () => this.#isAway && this.#step(), { signal });
    signal.addEventListener("abort", () => this.#spell.abort());
  }

  /** `index.d.ts` describes it. */
  get timeline() {
    const [{ window }, { oldest }] = [this.#log, this.#memory];
    const known = window && window.end > window.start ? window : undefined;
    if (this.#isRemoved || (!oldest && !known) || (this.#isWithdrawn && !this.#isAway))
      return undefined;
    const ofLog = known && known.heardAt > this.#keptAt ? known.start : this.#from;
    const [start, end] = [Math.min(ofLog, oldest?.date ?? Infinity), this.#end];
    const chosen = this.#chosenDate;
    const [isLive, isOver] = [chosen === undefined && !this.#isOver, this.#isOver];
    const position = chosen ?? end;
    return {
      start: Math.min(start, position),
      end: Math.max(end, position),
      position,
      isLive,
      isOver,
    };
  }

  /** Where another session is to go on from. Having reached the end is no choice of a place. */
  get place() {
    return this.#unfinishedAt ?? (this.#isOver ? Infinity : undefined);
  }

  get isWithdrawn() {
    return this.#isWithdrawn;
  }

  /** Whether the element is showing anything but live video. */
  get isAway() {
    return this.#isAway;
  }

  get levels() {
    const levels = this.#log.window?.levels ?? [];
    return levels.length > 1 ? levels : [];
  }

  /** What differs from the live player's. */
  get stats() {
    const { end = 0, position = 0 } = this.timeline ?? {};
    const rendition = this.#playback?.rendition ?? this.#session.swarmStats()?.rendition;
    return this.#isAway ? { delay: end - position, rendition } : {};
  }

  /**
   * Returns whether the player is not to have this call of the live stream.
   * @param {Call} call
   */
  takeLive(call) {
    const [name, details] = call;
    if (name === "keep") {
      this.#memory.add(details);
      [this.#from, this.#keptAt] = [details[5] || Infinity, performance.now()];
      [this.#isKept, this.#isOver] = [true, false];
      return true;
    }
    this.#backlog.add(call);
    if (name === "play") [this.#isWithdrawn, this.#isKept] = [!this.#isKept, false];
    if (this.#returningSince) this.#stage.feed([withoutLimit(call)]);
    // The viewer may have paused before this module had come.
    else if (name === "play" && !this.#pause) queueMicrotask(() => this.#onPause());
    return this.#isAway;
  }

  /**
   * Finds out what there is, for a viewer who has had no live video. If the broadcast `isOver`, plays it.
   * @param {boolean} isOver
   */
  async lookUp(isOver) {
    const { signal } = this.#session;
    // An origin goes on sending its last second for a moment after the end.
    const isLive = () => this.#memory.newest && !(isOver && (this.#log.window?.isOver ?? true));
    while (!this.#log.window && !this.#denial && !isLive() && !signal.aborted) {
      await this.askForWindow();
    }
    if (signal.aborted || isLive()) return;
    this.#isOver ||= isOver;
    if (isOver) this.#leaveSwarm();
    if (isOver && !this.#denial) this.seek(0);
    this.#onChange();
  }

  /** A viewer whose video had stopped well before the end may have missed the rest. */
  async learnEnd() {
    if (!this.#mayHaveMissedEnd || this.#log.window?.isOver || this.#denial) return;
    await this.askForWindow();
    this.#onChange();
  }

  /** Any lease says what an origin has, and whether it is on air. */
  async askForWindow() {
    await this.#log.lease("rendition=0", this.#session.signal).catch((error) => {
      if (error instanceof Refused && FATAL.test(error.message)) this.#deny(error.message);
      else return sleep(ASK_AGAIN_MS * (0.5 + Math.random()));
    });
  }

  /** @param {number} date */
  seek(date) {
    const { timeline } = this;
    if (!timeline || this.#denial) return;
    if (date > timeline.end - NEAR_LIVE_S && !this.#isOver) return this.goLive();
    const sought = Math.max(timeline.start, Math.min(date, timeline.end - NEAR_LIVE_S));
    const stepBack = (/** @type {number} */ start, /** @type {number} */ end) => {
      const crosses = end > timeline.position - LEAST_STEP_S;
      if (crosses) this.#playFrom(Math.max(timeline.start, start - LEAST_STEP_S));
      return crosses;
    };
    this.#playFrom(sought, sought < timeline.position ? stepBack : undefined);
  }

  /**
   * A seek that was made before there was a timeline, as to where the last session left off.
   * @param {number} date
   */
  beginAt(date) {
    const [beyond, isOnAir] = [date - this.#end, !this.#isOver && !this.#denial];
    if (isOnAir && beyond > -NEAR_LIVE_S && beyond < CATCHING_UP_S) this.#playFrom(date);
    else if (this.#isOver && date === Infinity) this.#endSpell();
    else this.seek(date);
  }

  /** @param {string} link */
  canRead(link) {
    const replayer = Replayer.of(link);
    replayer?.free();
    return Boolean(replayer);
  }

  /** No server has the stream any more. */
  onRemoved() {
    this.#isRemoved = true;
    this.#deny("ended");
  }

  goLive() {
    const { player } = this.#session;
    if (this.#isOver || this.#denial) return;
    if (this.#hasLeftSwarm) return this.#session.rejoin();
    this.#pause = undefined;
    if (this.#isAway && !this.#returningSince) {
      this.#endSpell();
      this.#stage.clear();
      [this.#returningSince, player.isPaused] = [performance.now(), false];
      this.#stage.feed(this.#backlog.calls.map(withoutLimit));
    }
    player.resume();
    this.#step();
  }

  /**
   * The state to show in place of the `live` stream's, if any.
   * @param {Told} live
   * @returns {Told | undefined}
   */
  stateBeside([live]) {
    const [playback, { video, player }] = [this.#playback, this.#session];
    if (live === "ended" && !this.#hasEnded) this.#onEnd();
    if (FATAL.test(live)) return void this.#deny(live);
    if (this.#denial) return [this.#denial];
    if (this.#returningSince) return ["seeking"];
    if (playback?.hasEnded || (this.#isOver && !playback && !this.#pause)) return ["ended"];
    // Chromium pauses an element that has failed.
    const isPaused = player.isPaused || (video.paused && !video.error);
    if (this.#pause || (playback?.hasStarted && isPaused))
      return ["paused", "it will go on from here"];
    if (!playback) return undefined;
    const { trouble } = playback.reader;
    if (!playback.hasStarted || performance.now() - this.#movedAt > STALL_MS)
      return [trouble && !(trouble === "waiting" && this.#isOver) ? trouble : "seeking"];
    return [this.#isOver ? "replay" : "behind"];
  }

  #onEnd() {
    this.#isOver = this.#hasEnded = true;
    this.#mayHaveMissedEnd = performance.now() - this.#keptAt > LIVE_PATIENCE_MS;
    if (this.timeline || !this.#log.window || this.#memory.newest) return;
    // The origin was asked before it had anything.
    this.#log.window = undefined;
    this.lookUp(false);
  }

  /** Where the viewer is, unless they are live. */
  get #chosenDate() {
    return this.#playback?.date ?? this.#pause?.date ?? this.#deniedAt;
  }

  get #unfinishedAt() {
    return this.#playback?.hasEnded ? undefined : this.#chosenDate;
  }

  /** The date of the frame that a live viewer has on screen, or of the broadcast's last. */
  get #end() {
    const [{ window }, newest] = [this.#log, this.#memory.newest?.date ?? 0];
    if (this.#isOver) return Math.max(newest, window?.end ?? 0);
    const since = (/** @type {number} */ ms) => (performance.now() - ms) / 1000;
    if (!this.#hasLeftSwarm) {
      if (!newest) return window?.end ?? 0;
      return (this.#isAway || this.#pause ? undefined : this.#liveDate) ?? newest - this.#inHand;
    }
    return window ? window.end + since(window.heardAt) : newest + since(this.#keptAt);
  }

  /** That of the frame at the live player's playhead. */
  get #liveDate() {
    const { video, player } = this.#session;
    const behind = player.latestTime - player.timeAt(video.currentTime);
    return (this.#memory.newest?.date ?? NaN) - behind || undefined;
  }

  /** @param {boolean} [isInBreak] A break empties the element, which then seems never to have played. */
  #onPause(isInBreak) {
    const { video, player } = this.#session;
    const isOwn = player.isPausedByViewer && !this.#isOver;
    if (!isOwn || this.#isAway || this.#isWithdrawn || this.#pause) return;
    const date = video.played.length > 0 ? this.#liveDate : isInBreak && this.#memory.newest?.date;
    if (!date) return;
    this.#noteInHand();
    this.#pause = { date, since: performance.now() };
    this.#step();
  }

  #onPlay() {
    const pause = this.#pause;
    this.#pause = undefined;
    if (pause && (this.#isAway || performance.now() - pause.since > SHORT_PAUSE_MS)) {
      // A cue may have been announced before the keyframe that playing goes on from.
      const restoreCues = this.#session.carryCues(OVERLAP_S);
      this.#playFrom(pause.date - OVERLAP_S);
      if (this.#playback) this.#playback.onStart = restoreCues;
    }
    this.#movedAt = performance.now();
    this.#onChange();
  }

  #noteInHand() {
    if (this.#isAway || this.#pause) return;
    const level = this.#session.player.bufferLevel;
    this.#inHand = Math.min(Math.max(level, IN_HAND_S.least), IN_HAND_S.most);
  }

  #leaveLive() {
    this.#noteInHand();
    if (!this.#isAway) this.#useful.at = performance.now();
    this.#isAway = true;
    this.#session.player.setMaxDelay(Infinity);
  }

  /**
   * @param {number} date
   * @param {import("./reader.js").Target["stepBack"]} [stepBack]
   */
  #playFrom(date, stepBack) {
    this.#testTicket();
    this.#leaveLive();
    this.#endSpell();
    const [session, { signal }] = [this.#session, this.#spell];
    session.video.playbackRate = 0;
    const viewer = {
      bestRendition: () => this.#bestRendition,
      pinned: () => session.settings().pinned,
      expectsLive: () => !this.#isOver && performance.now() - this.#keptAt < LIVE_PATIENCE_MS,
      isOver: () => this.#isOver,
      onTooSlow: () => this.#leaveSwarm(),
    };
    const target = { date, stepBack };
    const reader = new Reader({ memory: this.#memory, log: this.#log, viewer }, target, signal);
    const parts = { session, stage: this.#stage, replayer: this.#replayer };
    this.#playback = new Playback(parts, reader, target, signal);
    this.#step();
  }

  /** After the end only a lease tests the ticket, and what is in memory needs none. */
  #testTicket() {
    this.#ticketTestedAt = performance.now();
    if (this.#isOver && this.#memory.newest && isPaid(this.#session.link)) this.askForWindow();
  }

  #endSpell() {
    this.#spell.abort();
    this.#spell = new AbortController();
    this.#playback = this.#pause = this.#returningSince = undefined;
  }

  /** @param {string} state */
  #deny(state) {
    if (this.#denial) return;
    [this.#denial, this.#deniedAt] = [state, this.#unfinishedAt];
    this.#endSpell();
    if (this.#isAway) this.#stage.clear();
  }

  get #bestRendition() {
    const { pinned, ceiling: { bitrate = Infinity, screen = Infinity } = {} } =
      this.#session.settings();
    const { levels } = this;
    const ofLive = this.#memory.newest && !this.#isOver ? renditionOf(this.#memory.newest) : 0;
    const affordable = levels.find((it) => it.bitrate <= bitrate) ?? levels.at(-1);
    const sharpEnough = levels.findLast((it) => (it.height ?? 0) > screen * NEARLY_FILLS);
    return pinned ?? Math.max(ofLive, affordable?.id ?? 0, sharpEnough?.id ?? 0);
  }

  #step() {
    clearTimeout(this.#timer);
    if (this.#session.signal.aborted) return;
    const [now, playback, before] = [performance.now(), this.#playback, this.#playback?.date];
    if (this.#pause && now - this.#pause.since > SHORT_PAUSE_MS) this.#leaveLive();
    if (this.#returningSince) this.#return(now - this.#returningSince);
    this.#followEnd();
    const wasStarting = !playback?.hasStarted;
    playback?.step();
    if (wasStarting || playback?.date !== before) this.#movedAt = now;
    const playsMemory = playback?.date !== before && !playback?.reader.isFromLog;
    if (playsMemory && now - this.#ticketTestedAt > ASK_AGAIN_MS) this.#testTicket();
    const trouble = playback?.reader.trouble ?? "";
    // Its seller has been dropped, and only a tracker knows that it was let in before.
    const isStillGoodLive = this.#isAway && !this.#hasLeftSwarm && !this.#isOver && !this.#denial;
    if (trouble === "ticket-invalid" && wasStarting && isStillGoodLive && this.#memory.newest)
      return this.goLive();
    if (FATAL.test(trouble)) this.#deny(trouble);
    if (this.#isAway) this.#weighSwarm(now);
    this.#onChange();
    if (this.#denial || (!this.#isAway && !this.#pause)) return;
    const isSeeking = this.#returningSince || (playback && !playback.hasStarted && !trouble);
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.#step(), isSeeking ? STEP_MS.seeking : STEP_MS.usual);
  }

  /** Out of the swarm, only leases tell that the broadcast is over, or that its link has resumed. */
  #followEnd() {
    const { window } = this.#log;
    this.#isOver ||= this.#hasLeftSwarm && Boolean(window?.isOver);
    this.#overAt = this.#isOver ? (this.#overAt ?? this.#end) : undefined;
    if (!window || window.isOver || window.end <= (this.#overAt ?? Infinity) + NEAR_LIVE_S) return;
    this.#isOver = false;
    this.#leaveSwarm();
  }

  /** @param {number} elapsedMs */
  #return(elapsedMs) {
    const [stage, { player }] = [this.#stage, this.#session];
    stage.feed();
    const time = player.latestTime - this.#inHand;
    const isThere = stage.isIdle && stage.bufferedUntil >= time && stage.seek(time);
    if (!isThere && this.#backlog.hasVideo && elapsedMs < LONGEST_RETURN_MS) return;
    if (!stage.isIdle) stage.clear();
    // The limit on delay holds again before anything can be seen.
    [this.#isAway, this.#returningSince] = [false, undefined];
    player.setMaxDelay(this.#backlog.maxDelay || undefined);
    stage.reveal();
  }

  /** @param {number} now */
  #weighSwarm(now) {
    const forwarded = this.#session.swarmStats()?.forwarded ?? 0;
    const isForgotten = this.#pause && !this.#memory.keyframeFor(this.#pause.date);
    const needsLive = !this.#playback?.reader.isFromLog && !isForgotten;
    // One that is waiting for live video costs nothing, and would lose its place.
    const isWaiting = now - this.#keptAt > LIVE_PATIENCE_MS && !this.#isOver;
    if (needsLive || isWaiting || forwarded > this.#useful.forwarded)
      this.#useful = { at: now, forwarded };
    else if (now - this.#useful.at > USELESS_MS) this.#leaveSwarm();
  }

  #leaveSwarm() {
    if (!this.#hasLeftSwarm) this.#session.leaveSwarm();
    this.#hasLeftSwarm = true;
  }
}

/**
 * The backlog begins with video that is too old to show, and that is never shown.
 * @param {Call} call
 * @returns {Call}
 */
const withoutLimit = ([name, details]) =>
  name === "play" ? [name, [details[0], details[1], Infinity]] : [name, details];
