// Peer connections made ahead of need, so that each knows its public address when it is taken.

export class Spares {
  #configuration;
  #ready = [];
  #owed = 0;

  /** `configuration` is asked for each. */
  constructor(configuration) {
    this.#configuration = configuration;
  }

  /** Each takes some milliseconds to make, so other work gets a turn in between. */
  add() {
    if (this.#owed++ === 0) setTimeout(() => this.#make());
  }

  /** The oldest, if there is any. */
  take() {
    if (this.#ready.length === 0 && this.#owed > 0) this.#owed -= 1;
    return this.#ready.shift();
  }

  /** Replaces those that have been made, since they have asked the wrong server. */
  remake() {
    for (const peer of this.#ready.splice(0)) {
      peer.close();
      this.add();
    }
  }

  close() {
    this.#owed = 0;
    this.#ready.splice(0).forEach((peer) => peer.close());
  }

  #make() {
    if (this.#owed === 0) return;
    if (--this.#owed > 0) setTimeout(() => this.#make());
    try {
      this.#ready.push(
        new RTCPeerConnection({ ...this.#configuration(), iceCandidatePoolSize: 1 }),
      );
    } catch {
      // The browser's limit has been reached. A connection that is needed will report that.
    }
  }
}
