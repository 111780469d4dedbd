// The segments and parts that the swarm has lately brought, whole or in part.

import { readMirrors } from "./mirrors.js";

/** A player that is this far behind the swarm is not watching live. */
const KEPT_MS = 40_000;
const MAX_KEPT_BYTES = 96 << 20;

/** One segment or part, of which the bytes from `start` to `end` have come. */
export class StoredObject {
  constructor({ name, digest, total, offset }) {
    Object.assign(this, { name, digest, total, start: offset, end: offset });
    /** It is `undefined` once the player has been given it. */
    this.bytes = new Uint8Array(total);
  }

  add({ offset, bytes }, now) {
    if (offset < this.start || offset > this.end) this.start = this.end = offset;
    this.end = Math.max(this.end, offset + bytes.length);
    this.bytes?.set(bytes, offset);
    this.beganAt ??= now;
    this.grewAt = now;
  }

  /** Pieces come in order, so nothing more of it will. */
  get hasEnded() {
    return this.end === this.total;
  }

  /** The one range that would make it whole. */
  get missing() {
    if (this.start === 0) return { start: this.end, end: this.total };
    return { start: 0, end: this.hasEnded ? this.start : this.total };
  }

  /** Gives up its bytes, since hls.js transfers them to its worker. */
  take() {
    const { bytes } = this;
    this.bytes = undefined;
    return bytes;
  }
}

export class Store {
  /** By name, oldest first. */
  #objects = new Map();
  /** When a piece last came, and how many bytes have come in all. */
  heardAt = -Infinity;
  receivedBytes = 0;
  /** Whether it has ever had two objects of one name. */
  hasReusedName = false;
  /** That of the origin's folder, once it has said. An origin of release 0.6 never does. */
  rootHash;

  constructor(mirrors) {
    /** What an origin is called in the names by which objects are found. */
    this.hostOf = readMirrors(mirrors);
  }

  add(piece, now) {
    const name = piece.name.replace(/^\S+(?= )/, this.hostOf);
    let object = this.#objects.get(name);
    if (object?.digest !== piece.digest || object.total !== piece.total) {
      if (this.#objects.delete(name)) this.hasReusedName = true;
      this.#forgetOld(now, piece.total);
      this.#objects.set(name, (object = new StoredObject(piece)));
    }
    object.add(piece, now);
    this.heardAt = now;
    this.receivedBytes += piece.bytes.length;
  }

  /** The object that has the first of these names. */
  find(names) {
    return names.map((name) => this.#objects.get(name)).find(Boolean);
  }

  clear() {
    this.#objects.clear();
    this.heardAt = -Infinity;
  }

  #forgetOld(now, newBytes) {
    let kept = newBytes;
    for (const [name, object] of [...this.#objects].reverse()) {
      kept += object.bytes?.length ?? 0;
      if (kept > MAX_KEPT_BYTES || now - object.grewAt > KEPT_MS) this.#objects.delete(name);
    }
  }
}
