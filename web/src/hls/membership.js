// Being in the swarm. This is all that the loader asks of the core, which is loaded only now.

/** The states of the core's that trying again will not change. */
const FINAL = /^(ticket-|version-|bad-link)/;

export class Membership {
  state = "connecting";
  #aborter = new AbortController();
  #swarm;
  #lastStats = { received: 0, forwarded: 0, parents: 0, children: 0 };
  #pinned;
  #maxUpload;

  /** Begins to join, and feeds `engine`. `options` has `link`, `maxUpload`, `stun` and `workerUrl`. */
  constructor(options, engine) {
    this.#maxUpload = options.maxUpload;
    const ignore = () => {};
    this.#join(options, {
      // The core hands over each verified generation as it is, unless the stream is MP4.
      appendTs: (bytes, isKeyframe) =>
        engine.call((core) => core.onGeneration(performance.now(), bytes, isKeyframe)),
      skip: () => engine.call((core) => core.onSkip()),
      setState: (state) => (this.state = state),
      appendInit: ignore,
      appendChunk: ignore,
      play: ignore,
    });
  }

  get isRefusedForGood() {
    return FINAL.test(this.state);
  }

  get stats() {
    return (this.#lastStats = this.#swarm?.stats ?? this.#lastStats);
  }

  set maxUpload(rate) {
    this.#maxUpload = rate;
    if (this.#swarm) this.#swarm.maxUpload = rate;
  }

  follow(rendition) {
    if (this.#swarm && rendition !== this.#pinned) this.#swarm.pinned = rendition;
    this.#pinned = rendition;
  }

  leave() {
    this.#aborter.abort();
  }

  async #join(options, listener) {
    const { signal } = this.#aborter;
    let core;
    try {
      core = await import("../swarm.js");
      signal.throwIfAborted();
      const details = { ...options, asked: performance.now(), listener, signal };
      this.#swarm = await core.Swarm.join(details);
      Object.assign(this.#swarm, { pinned: this.#pinned, maxUpload: this.#maxUpload });
    } catch (error) {
      this.state = core && error instanceof core.BadLink ? "bad-link" : "no-core";
    }
  }
}
