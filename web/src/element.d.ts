import type { State, Stats, Swarmcast } from "./index.js";

/** `<swarmcast-player link="swarmcast://…">`. It fires `statechange`, with the state as `detail`. */
export class SwarmcastPlayer extends HTMLElement {
  /** The library's player, while the element is in a document. */
  readonly player: Swarmcast | undefined;
  readonly state: State | undefined;
  /** Whether the `fallback` stream is on screen. `state` goes on saying how the swarm's stands. */
  readonly showsFallback: boolean;
  readonly stats: Stats | undefined;
}

declare global {
  interface HTMLElementTagNameMap {
    "swarmcast-player": SwarmcastPlayer;
  }
}
