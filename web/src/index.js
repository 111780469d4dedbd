// The library: plays a link in a site's own video element. `index.d.ts` documents it.

import "./polyfills.js";
import { CHOICES, IS_AT_FAULT, NEW_SOURCE } from "./choices.js";
import { Diagnostics } from "./diagnostics.js";
import { canPlay } from "./media-source.js";
import { isMetered } from "./metered.js";
import { awaitNextBroadcast } from "./next-broadcast.js";
import { shownSize } from "./screen-size.js";
import { Session } from "./session.js";
import { BROWSER_FAULT, WRONG_KEY, describeState } from "./strings.js";
import { canRunCore } from "./support.js";
import { RENEW_TICKET, withTicket } from "./ticket.js";
import { usualPeers } from "./usual-peers.js";

const REFRESH_MS = 500;
/** A core that has crashed is replaced after this long. The new one then begins after what the old one played. */
const CRASH_PAUSE_MS = 8000;
/** The states that only another `loadSource` leads out of, unless a server was at fault and has recovered. */
const ERROR = /^(ticket-|version-|bad-link|no-video|no-key|no-core|site-policy)/;

function checkedRate(rate, name = "maxUpload") {
  if (typeof rate === "number" && rate >= 0) return rate;
  throw new RangeError(`${name} is in bit/s, from 0 to Infinity, and cannot be ${rate}`);
}

function checkedPeers(mode) {
  if (["share", "take", "none"].includes(mode)) return mode;
  throw new RangeError(`peers is "share", "take" or "none", and cannot be ${mode}`);
}

export class Swarmcast {
  static isSupported() {
    return canPlay() && canRunCore();
  }

  #config;
  #peers;
  #maxUpload;
  #pinnedLevel;
  #maxBitrate;
  /** The last `shownSize` that was known. */
  #screen;
  /** While there is a session, that has the truth of these two. */
  #audioTrack;
  #textTrack;
  #diagnostics;
  #media;
  #link;
  #session;
  #viewing;
  #handlers = new Map();
  /** The last details of each event that tells of a change, as JSON. */
  #told = new Map();
  #state = "idle";
  #isDestroyed = false;
  /** A core has crashed, and there has been no live picture since. */
  #hasCrashed = false;

  constructor({
    peers = usualPeers(),
    maxUpload = Infinity,
    maxBitrate = Infinity,
    pinnedLevel,
    audioTrack,
    textTrack,
    diagnostics,
    ...config
  } = {}) {
    [this.#config, this.#maxUpload] = [config, checkedRate(maxUpload)];
    this.#peers = checkedPeers(peers);
    this.#maxBitrate = checkedRate(maxBitrate, "maxBitrate");
    [this.#pinnedLevel, this.#audioTrack, this.#textTrack] = [pinnedLevel, audioTrack, textTrack];
    this.#diagnostics = new Diagnostics(diagnostics);
  }

  attachMedia(media) {
    if (typeof media?.play !== "function") throw new TypeError("attachMedia needs a <video>");
    [this.#media, this.#screen] = [media, undefined];
    this.#restart();
  }

  detachMedia() {
    this.#media = undefined;
    if (!this.#isDestroyed) this.#restart();
  }

  loadSource(link) {
    this.#link = String(link).trim();
    this.#emit(NEW_SOURCE);
    this.#restart();
  }

  destroy() {
    this.#handlers.clear();
    this.detachMedia();
    this.#isDestroyed = true;
  }

  async play() {
    await this.#session?.play();
  }

  seek(time) {
    if (typeof time !== "number" || Number.isNaN(time))
      throw new TypeError(`seek needs seconds, as in timeline.position, and not ${time}`);
    this.#session?.seek(time);
  }

  goLive() {
    if (this.timeline?.isOver) return;
    this.seek(Infinity);
    if (!this.timeline) this.play();
  }

  get timeline() {
    return this.#session?.rewinder?.timeline;
  }

  get [CHOICES]() {
    return { position: this.#session?.rewinder?.place, isPaused: this.#session?.isPausedByViewer };
  }

  get [IS_AT_FAULT]() {
    return this.#hasCrashed || Boolean(this.#session?.owesPicture);
  }

  on(event, handler) {
    this.#handlers.set(event, new Set(this.#handlers.get(event)).add(handler));
    return () => this.off(event, handler);
  }

  off(event, handler) {
    this.#handlers.get(event)?.delete(handler);
  }

  get media() {
    return this.#media;
  }

  get state() {
    return this.#state;
  }

  get stats() {
    return this.#session?.stats;
  }

  get levels() {
    return this.#session?.levels ?? [];
  }

  get currentLevel() {
    const playing = this.stats?.rendition;
    return this.levels.find(({ id }) => id === playing);
  }

  get pinnedLevel() {
    return this.#pinnedLevel;
  }

  set pinnedLevel(id) {
    this.#pinnedLevel = id ?? undefined;
    this.#configure();
  }

  get maxBitrate() {
    return this.#maxBitrate;
  }

  set maxBitrate(rate) {
    this.#maxBitrate = checkedRate(rate, "maxBitrate");
    this.#configure();
  }

  get audioTracks() {
    return this.#session?.audioTracks ?? [];
  }

  get audioTrack() {
    return this.#session?.audio.id ?? this.#audioTrack ?? 0;
  }

  set audioTrack(id) {
    this.#audioTrack = id;
    this.#session?.audio.choose(id ?? 0);
    this.#configure();
  }

  get textTracks() {
    return this.#session?.textTracks.list ?? [];
  }

  get textTrack() {
    return this.#session ? this.#session.textTracks.chosen : this.#textTrack;
  }

  set textTrack(id) {
    this.#textTrack = id ?? undefined;
    if (this.#session) this.#session.textTracks.chosen = this.#textTrack;
  }

  get peers() {
    return this.#peers;
  }

  set peers(mode) {
    this.#peers = checkedPeers(mode);
    this.#configure();
  }

  get maxUpload() {
    return this.#maxUpload;
  }

  set maxUpload(rate) {
    this.#maxUpload = checkedRate(rate);
    this.#configure();
  }

  get diagnostics() {
    return this.#diagnostics.level;
  }

  set diagnostics(level) {
    this.#diagnostics.level = level;
    this.#configure();
  }

  exportDiagnostics() {
    const { state, stats, levels } = this;
    const taken = { time: Date.now(), userAgent: navigator.userAgent, state, stats, levels };
    return { ...taken, ...this.#diagnostics.export() };
  }

  /** Returns whether it has taken a new `ticket` with no break. If not, it must be replaced. */
  [RENEW_TICKET](ticket, isOnFallback) {
    if (!this.#session || ERROR.test(this.state)) return false;
    const hadTicket = /[?&]ticket=/.test(withTicket(this.#link, this.#config.ticket));
    this.#config.ticket = ticket;
    return hadTicket && this.#session.renewTicket(withTicket(this.#link, ticket), isOnFallback);
  }

  #restart() {
    if (this.#isDestroyed) throw new Error("this player has been destroyed");
    [this.#audioTrack, this.#textTrack] = [this.audioTrack, this.textTrack];
    this.#viewing?.abort();
    this.#session = undefined;
    if (!this.#media || this.#link === undefined) {
      this.#setState("idle");
      this.#tellTracks();
      return this.#tellLevels();
    }
    const { signal } = (this.#viewing = new AbortController());
    // Handlers may call anything, so they run only when the core and the session are at rest.
    const later = (tell) => (value, detail) =>
      queueMicrotask(() => signal.aborted || tell(value, detail));
    let awaitsNext = false;
    const onNextBroadcast = () => {
      awaitsNext = false;
      // A replay is not cut short by it.
      if (this.#state === "ended" || this.#state === "bad-link") this.#rejoin();
      else this.#session.rewinder?.askForWindow();
    };
    const listener = {
      state: later((state, detail) => {
        const isOver = !ERROR.test(state) && (state === "ended" || this.timeline?.isOver);
        // An origin may have been started with the wrong key, and soon be started again.
        if (!awaitsNext && (isOver || detail === WRONG_KEY)) {
          awaitsNext = true;
          awaitNextBroadcast(this.#link, signal, onNextBroadcast, (statuses) =>
            this.#session.takeOffers(statuses),
          );
        }
        this.#setState(state, detail);
      }),
      stale: later((isStale) => this.#emitChange("stalechange", { isStale })),
      diagnostic: (...details) => this.#record(...details),
      eventLoaded: later((event) => this.#emit("cueloaded", event)),
      eventReached: later((event) => this.#emit("cue", event)),
      crashed: () => {
        this.#record("core_crashed", "");
        this.#hasCrashed = true;
        const timer = setTimeout(() => this.#rejoin(), CRASH_PAUSE_MS);
        signal.addEventListener("abort", () => clearTimeout(timer));
      },
      rejoin: later(() => {
        this.#restart();
        this.play();
      }),
      restart: later(() => this.#rejoin()),
      reset: () => this.#emit("reset", {}),
    };
    const options = { ...this.#config, link: withTicket(this.#link, this.#config.ticket) };
    this.#told.delete("statechange");
    this.#state = "connecting";
    try {
      this.#session = new Session(this.#media, options, listener, signal);
    } catch (error) {
      return this.#onBrowserFault(error);
    }
    this.textTrack = this.#textTrack;
    this.#session.audio.choose(this.#audioTrack);
    this.#configure();
    navigator.connection?.addEventListener?.("change", () => this.#configure(), { signal });
    const refresher = setInterval(() => this.#refresh(), REFRESH_MS);
    signal.addEventListener("abort", () => clearInterval(refresher));
    listener.state("connecting");
  }

  /** The browser lacks something that a session needs, or an extension has broken it. */
  #onBrowserFault(error) {
    console.error(error);
    this.#viewing.abort();
    const { signal } = (this.#viewing = new AbortController());
    queueMicrotask(() => signal.aborted || this.#setState("no-core", BROWSER_FAULT));
  }

  /** Whoever was watching when the broadcast ended need not press play again. */
  #rejoin() {
    const [wasPlaying, { timeline }] = [!this.#media.paused, this];
    this.#restart();
    if (timeline && !timeline.isLive && !timeline.isOver) this.seek(timeline.position);
    if (wasPlaying) this.play();
  }

  #configure() {
    const savesData = isMetered() && !this.#config.uploadOnMetered;
    this.#session?.configure({
      peers: this.#peers,
      maxUpload: savesData || this.#peers !== "share" ? 0 : this.#maxUpload,
      pinned: this.#pinnedLevel,
      ceiling: { bitrate: this.#maxBitrate, screen: this.#screen },
      diagnostics: this.#diagnostics.level,
    });
  }

  #followSize() {
    const screen = this.#config.capLevelToPlayerSize !== false && shownSize(this.#media);
    if (!screen || screen === this.#screen) return;
    this.#screen = screen;
    this.#configure();
  }

  #refresh() {
    this.#followSize();
    this.#session.refresh();
    this.#tellTracks();
    this.#tellLevels();
    if (this.#session) this.#emit("stats", this.stats);
  }

  #tellTracks() {
    const tracks = { audioTracks: this.audioTracks, textTracks: this.textTracks };
    const none = { audioTracks: [], textTracks: [] };
    if (this.#isNews("trackschange", tracks, none)) this.#emit("trackschange", tracks);
  }

  #tellLevels() {
    const [levels, level] = [this.levels, this.currentLevel];
    // Bitrates are measured, and move a little all the time.
    const ids = levels.map(({ id }) => id);
    if (this.#isNews("levelschange", ids, [])) this.#emit("levelschange", { levels });
    if (level && this.#isNews("levelswitch", level.id)) this.#emit("levelswitch", { level });
  }

  #setState(state, detail) {
    this.#state = state;
    this.#hasCrashed &&= state !== "live";
    const { heading, explanation } = describeState(state, detail);
    const wait = state === "queued" ? detail : undefined;
    const change = { state, heading, explanation, wait };
    if (!this.#isNews("statechange", change)) return;
    this.#record("player_state_changed", state);
    this.#emit("statechange", change);
    if (ERROR.test(state)) this.#emit("error", change);
  }

  #record(event, detail, time) {
    const entry = this.#diagnostics.add(event, detail, time);
    if (entry) queueMicrotask(() => this.#emit("diagnostic", entry));
  }

  #isNews(event, value, initial) {
    const [before, after] = [this.#told.get(event), JSON.stringify(value)];
    this.#told.set(event, after);
    return after !== (before ?? JSON.stringify(initial));
  }

  #emitChange(event, details) {
    if (this.#isNews(event, details)) this.#emit(event, details);
  }

  #emit(event, details) {
    for (const handler of this.#handlers.get(event) ?? []) {
      try {
        handler(details);
      } catch (error) {
        reportError(error);
      }
    }
  }
}

export default Swarmcast;
