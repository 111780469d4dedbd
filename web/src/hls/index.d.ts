/** What is needed of an `Hls` from hls.js 1.6 or later. */
export interface HlsPlayer {
  loadSource(url: string): void;
}

/** What is needed of a `shaka.Player`. */
export interface ShakaPlayer {
  getNetworkingEngine(): unknown;
}

export interface SwarmOptions {
  /** The link that `swarmcast origin` prints, and writes to `DIR/link`. */
  link: string;
  /** This viewer's ticket, if the origin requires them. Without one, video comes from the CDN. */
  ticket?: string;
  /** The most to upload, in bit/s. The default is whatever the line can spare. */
  maxUpload?: number;
  /** Join even where the browser says that data costs money. The default is to use the CDN there. */
  joinOnMetered?: boolean;
  /** STUN servers, such as `stun:example.org:3478`. The default is the origin and its trackers. */
  stun?: string[];
  /** Where the site serves `dist/swarmcast-worker.js`, if its Content Security Policy forbids `blob:` workers. */
  workerUrl?: string;
  /**
   * The folder, as this viewer's URLs have it and ending in a slash, that the origin's playlist is in.
   * It is needed only if the player's own playlist is in another folder or on another host, such as an ad stitcher.
   */
  mediaRoot?: string;
  /**
   * Hosts that all have the same video at the same path, such as `["https://a.example", "https://b.example"]`.
   * `https://*.a.example` stands for all its subdomains.
   * Without it, the swarm serves only requests to the very host that the origin fetched from. Never list an ad server.
   */
  mirrors?: string[];
  /**
   * Says that a segment's path alone decides its video, whatever the query. Without it, segments whose
   * addresses have a query, such as a token, come from the CDN. Never set it if a query can choose an ad.
   */
  ignoreQuery?: boolean;
  /** For Shaka Player, the `shaka` that you imported. The default is the global one. */
  shaka?: any;
}

export interface SwarmStats {
  /** Bytes of media that the player was given from the swarm. */
  fromSwarm: number;
  /** Bytes of media that came from the CDN. */
  fromCdn: number;
  /** The swarm's share of those two, from 0 to 1. */
  saved: number;
  /** Bytes that the swarm sent this viewer, used or not. */
  received: number;
  /** Bytes that this viewer sent to others. */
  uploaded: number;
  /** How many it receives from. */
  parents: number;
  /** How many it sends to. */
  children: number;
}

export interface HlsSwarm {
  /**
   * `"live"` while the swarm is delivering. In any other state the picture comes from the CDN:
   * `"idle"`, `"connecting"`, `"queued"`, `"full"`, `"unsupported"`, `"no-core"`, `"bad-link"`,
   * `"ticket-missing"`, `"destroyed"` and others. `"mismatch"` means that the swarm's bytes were found
   * to differ from the CDN's.
   */
  readonly state: string;
  /** Totals since `attachSwarm`. */
  readonly stats: SwarmStats;
  /** In bit/s. It can be changed at any time. */
  maxUpload: number;
  /** Leaves the swarm, and the player goes on. Destroying the player or loading another address does this too. */
  destroy(): void;
}

/** Has `player` take live media from the swarm where it can. Call it at any time, even during play. */
export function attachSwarm(player: HlsPlayer | ShakaPlayer, options: SwarmOptions): HlsSwarm;
