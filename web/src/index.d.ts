/** A state that the player leaves by itself, when it can. */
export type PassingState =
  /** It has no link, or no video element. */
  | "idle"
  | "connecting"
  /** The origin has had no video since it was started. */
  | "not-started"
  /** The origin's input has stopped. Under `origin`, a viewer who was watching is told after about 10 s. */
  | "interrupted"
  | "live"
  /** The viewer has paused the element, or has yet to start it. Forwarding goes on. */
  | "paused"
  /** It is playing from where the viewer paused or sought. `timeline` says how far behind that is. */
  | "behind"
  /** The same, after the end of the broadcast. */
  | "replay"
  /** It is on its way to another place, or is waiting for more of the earlier video. */
  | "seeking"
  /** The servers have no room for earlier video, or do not answer. It goes on asking. */
  | "rewind-full"
  | "rewind-unreachable"
  /** The browser will not start even silent video unasked. Call `play()` from a click. */
  | "tap"
  /** The picture has stood still for 2.5 s, or is too old to show. */
  | "waiting"
  /** The swarm has no room, or has run out of it. */
  | "queued"
  | "full"
  | "shed"
  /** The connection cannot carry the stream. */
  | "too-slow"
  /** No tracker answers. */
  | "unreachable"
  /** It cannot reach other viewers, and there is no room to serve it over HTTP. */
  | "no-path"
  | "blocked"
  | "no-webrtc";

/** A state that only another `loadSource` leads out of. */
export type ErrorState =
  | "bad-link"
  | `ticket-${"missing" | "invalid" | "expired" | "shared" | "too-long"}`
  | `version-too-${"old" | "new"}`
  /** The browser cannot decode the stream. */
  | "no-video"
  /** The stream is encrypted, and no licence was to be had. */
  | "no-key"
  /** The player could not be downloaded, or this browser cannot run it. The explanation says which. A download is tried again. */
  | "no-core"
  /** The page's Content Security Policy blocks the player. The explanation says what it must allow. */
  | "site-policy";

/** After "ended", the player joins again by itself if the same link goes live. */
export type State = PassingState | ErrorState | "ended";

export interface StateChange<S = State> {
  state: S;
  /** Words for the viewer, in English. Both are empty while it is live. */
  heading: string;
  explanation: string;
  /** While it is queued, the expected wait in seconds, if that is known. */
  wait?: number;
}

/** What can be watched. Times are seconds since 1970, by the origin's clock. */
export interface Timeline {
  start: number;
  /** Where a live viewer is, or the end of a broadcast that is over. */
  end: number;
  /** The frame on screen, or the one that is being sought. */
  position: number;
  /** False once the viewer has paused or sought, until `goLive()`. */
  isLive: boolean;
  isOver: boolean;
}

/** One rendition of the stream. */
export interface Level {
  /** It stays the same for the whole broadcast. */
  id: number;
  /** In bit/s. */
  bitrate: number;
  /** The shorter side of its picture, such as 720, once that is known. */
  height?: number;
}

/** One sound track of the stream. */
export interface AudioTrack {
  /** Its place in the stream, from 0. */
  id: number;
  /** As in BCP 47, such as "fr". Empty if the stream does not say. */
  language: string;
  label: string;
}

/** Captions or subtitles. Each is also one of the video element's `textTracks`. */
export interface CaptionTrack {
  /** "CC1" to "CC4" for CEA-608, and the language for WebVTT. */
  id: string;
  kind: "captions" | "subtitles";
  /** Empty for CEA-608, which does not say. */
  language: string;
  label: string;
}

/** A SCTE-35 cue, or an `emsg` event. */
export interface Cue {
  /** For SCTE-35, "urn:scte:scte35:2013:bin". */
  scheme: string;
  value: string;
  /** One with the same scheme, value and id as an earlier one is a repeat, and is not told again. */
  id: number;
  /** When it begins, to compare with the video element's `currentTime`. */
  time: number;
  /** In seconds. For SCTE-35, the length of a `splice_insert`'s break. */
  duration: number | undefined;
  /** For SCTE-35, the whole `splice_info_section`, as the encoder sent it. */
  data: Uint8Array;
}

export interface Stats {
  /** Bytes of video received from anywhere. */
  received: number;
  /** Those of them that came over HTTP, from an edge or the origin. */
  fetched: number;
  /** Bytes of any kind that have come by RTP, rather than by data channel. */
  receivedByRtp: number;
  /** Bytes of video sent to other viewers. */
  forwarded: number;
  /** How fast it has been forwarding for the last two seconds, in bit/s. */
  uploadRate: number;
  /** False unless `peers` is "share", in a browser with no WebRTC, and once it has left the swarm. */
  canUpload: boolean;
  /** How many neighbours it receives from. */
  parents: number;
  /** How many it sends to. */
  children: number;
  /** How many generations, each a fraction of a second of video, were verified and played. */
  played: number;
  /** How many were left out. Across a change of origin or of rendition, that is reckoned from the time. */
  skipped: number;
  /** How many seconds the picture is behind the origin. */
  delay: number;
  /** How many seconds of video are in hand. */
  buffered: number;
}

/** "debug" records every decision. "trace" adds each dropped packet, of which a peer can cause many. */
export type DiagnosticLevel = "off" | "debug" | "trace";

/** One thing that the player decided. Names and wording are for people, and may change in any release. */
export interface Diagnostic {
  /** In milliseconds, as from `Date.now()`. */
  time: number;
  /** Such as "parent_dropped". The core's are named as in a native viewer's log. */
  event: string;
  /** Such as "ParentDropped { peer: 192.0.2.7:7350, reason: TimedOut }". */
  detail: string;
}

/** Ready for `JSON.stringify`. It has neighbours' IP addresses, but neither the link nor the ticket. */
export interface DiagnosticReport {
  time: number;
  userAgent: string;
  state: State;
  stats: Stats | undefined;
  levels: Level[];
  /** The first 1,000 and the last 4,000 since the player was made, oldest first. */
  entries: Diagnostic[];
  /** How many were left out between those. */
  omitted: number;
}

export interface Events {
  statechange: StateChange;
  /** It has stopped for good. A `statechange` comes first. */
  error: StateChange<ErrorState>;
  /** Twice a second. */
  stats: Stats;
  /** A level has been added or removed. */
  levelschange: { levels: Level[] };
  /** Another level is being played. It is on screen once the buffer has run through. */
  levelswitch: { level: Level };
  /** A sound track, or a track of captions or subtitles, has appeared or gone. */
  trackschange: { audioTracks: AudioTrack[]; textTracks: CaptionTrack[] };
  /** A cue has arrived, ahead of its time. This is the moment to fetch an advertisement. */
  cueloaded: Cue;
  /** The picture has reached a cue. */
  cue: Cue;
  /**
   * The frame on screen is within 0.5 s of the origin's limit on delay, or has been replaced. The player
   * hides the element and then empties it, unless it is paused. Hide any copy that you made at `reset`.
   */
  stalechange: { isStale: boolean };
  /** The element is about to get a new source. This is the moment to copy its last frame. */
  reset: object;
  /** Something has been recorded, because {@link Swarmcast.diagnostics} is on. */
  diagnostic: Diagnostic;
}

/**
 * - "share": take video from other viewers, and pass it on.
 * - "take": only take it from them. Those who send it see this viewer's IP address.
 * - "none": get it only from the broadcaster's servers. No other viewer sees the address.
 */
export type Peers = "share" | "take" | "none";

export interface Config {
  /** The first value of {@link Swarmcast.peers}. */
  peers?: Peers;
  /** This viewer's ticket for a paid broadcast, unless it is in the link. */
  ticket?: string;
  /** The first value of {@link Swarmcast.maxUpload}. */
  maxUpload?: number;
  /** Upload even where the browser reports mobile data or data saving, or is a phone's and cannot tell. By default it does not. */
  uploadOnMetered?: boolean;
  /** The first value of {@link Swarmcast.maxBitrate}. */
  maxBitrate?: number;
  /** Choose no level above the smallest that fills the element. It is on by default. */
  capLevelToPlayerSize?: boolean;
  /** The first value of {@link Swarmcast.pinnedLevel}. */
  pinnedLevel?: number;
  /** The first value of {@link Swarmcast.audioTrack}. */
  audioTrack?: number;
  /** The first value of {@link Swarmcast.textTrack}. */
  textTrack?: string;
  /** The first value of {@link Swarmcast.diagnostics}. */
  diagnostics?: DiagnosticLevel;
  /** The broadcast is probably over, so look for its replay at once. That otherwise takes 6 s. */
  replay?: boolean;
  /** STUN addresses. By default the broadcaster's own servers answer, and nobody else is contacted. */
  stun?: string[];
  /** Your own site's copy of `dist/swarmcast-worker.js`, if its policy forbids `blob:` workers. */
  workerUrl?: string;
  /** For an encrypted stream, the licence server. */
  licenseUrl?: string;
  /** For an encrypted stream. By default, "org.w3.clearkey". */
  keySystem?: string;
}

/** Plays a broadcast in a video element, and forwards it to other viewers. */
export class Swarmcast {
  /** Whether this browser has all that the player needs, such as Media Source Extensions and WebAssembly. False on a server. */
  static isSupported(): boolean;

  /** @throws RangeError if `peers` is not a mode, `maxUpload` is not a rate, or `diagnostics` is not a level. */
  constructor(config?: Config);

  /** It joins the swarm once it has both an element and a link, in either order. */
  attachMedia(media: HTMLMediaElement): void;
  /** Plays a `swarmcast://` link, in place of any other. A bad one is reported by `error`. */
  loadSource(link: string): void;
  /** Leaves the swarm and empties the element, but keeps the link, settings and handlers. */
  detachMedia(): void;
  /** Detaches, and closes every connection, worker and timer. The player cannot be used again. */
  destroy(): void;
  /** Plays with sound if the browser allows, or else without. `autoplay` does this by itself. */
  play(): Promise<void>;
  /**
   * Goes to a time on the {@link timeline}, and stays paused if it is. Any earlier time, such as 0, is the
   * start, and any later one is live. If there is no timeline yet, it waits for one.
   * @throws TypeError if `time` is not a number.
   */
  seek(time: number): void;
  /** Returns to live video after a pause or a seek, and plays. */
  goLive(): void;
  /** What has been recorded, and how things stand now. Nothing is sent anywhere. */
  exportDiagnostics(): DiagnosticReport;

  /** Returns a function that removes the handler. */
  on<E extends keyof Events>(event: E, handler: (details: Events[E]) => void): () => void;
  off<E extends keyof Events>(event: E, handler: (details: Events[E]) => void): void;

  readonly media: HTMLMediaElement | undefined;
  readonly state: State;
  /** A snapshot, if the origin has `--rewind`. It appears about a second after the first picture. */
  readonly timeline: Timeline | undefined;
  /** A snapshot, unless it is idle. The byte counts start again if the machine has slept. */
  readonly stats: Stats | undefined;
  /** Highest first. Empty if the stream has only one. */
  readonly levels: Level[];
  readonly currentLevel: Level | undefined;
  /** The id of a level to keep to, or `undefined` to choose by the line and the swarm. */
  pinnedLevel: number | undefined;
  /**
   * The highest level to choose, in bit/s. If none is so low, it plays the lowest. A pinned level may be higher.
   * @throws RangeError if it is set to anything but a number from 0 to `Infinity`, the default.
   */
  maxBitrate: number;
  /** Empty until the stream plays, and for MPEG-TS that the origin carries byte for byte. */
  readonly audioTracks: AudioTrack[];
  /** The id of the one to play. A change is heard after the next keyframe, once the buffer has run through. If the tracks change places, it follows its language. */
  audioTrack: number;
  /** A track of CEA-608 appears with its first caption. */
  readonly textTracks: CaptionTrack[];
  /** The id of the one to show, or `undefined` for none. It may be set before that track has appeared. */
  textTrack: string | undefined;
  /** What the viewer consents to. By default "share". It can change while the video plays. */
  peers: Peers;
  /** In bit/s. With 0 it forwards nothing; by default `Infinity`, whatever the line can spare. */
  maxUpload: number;
  /** What to record from now on. By default "off". Changing it does not disturb the stream. */
  diagnostics: DiagnosticLevel;
}

export default Swarmcast;
