// <swarmcast-player link="swarmcast://…">, which docs/browser.md describes.

import { Session } from "./session.js";
import { View } from "./view.js";

const ATTRIBUTES = ["link", "ticket", "stun", "key-system", "license-url"];

class SwarmcastPlayer extends HTMLElement {
  static observedAttributes = ATTRIBUTES;

  #view = new View(this.attachShadow({ mode: "open" }));
  #session;
  #viewing;
  #shown = [];

  /** The name of what is shown, such as "queued" or "live". */
  get state() {
    return this.#shown[0];
  }

  get stats() {
    return this.#session?.stats;
  }

  connectedCallback() {
    this.#viewing?.abort();
    this.#viewing = new AbortController();
    this.#view.video.muted = this.hasAttribute("muted");
    const announce = (state, detail) => this.#show(state, detail);
    this.#session = new Session(this.#view, this.#options(), announce, this.#viewing.signal);
  }

  disconnectedCallback() {
    this.#viewing.abort();
    this.#viewing = undefined;
  }

  attributeChangedCallback(_, before, after) {
    if (this.#viewing && before !== after) this.connectedCallback();
  }

  #options() {
    const [link, ticket, stun, keySystem, licenseUrl] = ATTRIBUTES.map((it) =>
      this.getAttribute(it)?.trim(),
    );
    const suffix = ticket ? `${link?.includes("?") ? "&" : "?"}ticket=${ticket}` : "";
    return {
      link: (link ?? "") + suffix,
      stun: stun ? stun.split(/[\s,]+/) : undefined,
      keySystem,
      licenseUrl,
    };
  }

  #show(state, detail) {
    if (state === this.#shown[0] && detail === this.#shown[1]) return;
    this.#shown = [state, detail];
    this.#view.showState(state, detail);
    this.dispatchEvent(new CustomEvent("statechange", { detail: state }));
  }
}

if (!customElements.get("swarmcast-player")) {
  customElements.define("swarmcast-player", SwarmcastPlayer);
}
