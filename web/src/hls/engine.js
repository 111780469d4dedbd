// The loader's WebAssembly, which comes after the player has begun, and which may never come.

// @ts-ignore: `make web` writes this file, and the lints may run first.
import init, { Loader } from "../../core/loader/core.js";

/** @type {Promise<unknown> | undefined} */
let instantiating;

export class Engine {
  hasFailed = false;
  /** The downloads of video that began before the module came. */
  unseenDownloads = new Set();
  /** The bytes from the CDN that the loader has not counted. */
  unseenBytes = 0;
  /** @type {any} */
  #core;
  #ready;

  /**
   * @param {() => Promise<Response | BufferSource>} readModule
   * @param {string} mirrors
   * @param {boolean} ignoresQuery
   */
  constructor(readModule, mirrors, ignoresQuery) {
    const start = async () => {
      await (instantiating ??= init({ module_or_path: readModule() }));
      this.#core = new Loader(mirrors, ignoresQuery);
    };
    this.#ready = start().catch(() => {
      // The next player on the page tries the download again.
      instantiating = undefined;
      this.hasFailed = true;
    });
  }

  /**
   * Returns nothing if there is no loader. One that traps, as for want of memory, is not called again.
   * @template T
   * @param {(core: any) => T} action
   * @returns {T | undefined}
   */
  call(action) {
    try {
      return this.#core && action(this.#core);
    } catch {
      this.#core = undefined;
      this.hasFailed = true;
      return undefined;
    }
  }

  /**
   * The same, but it waits for the module.
   * @param {(core: any) => unknown} action
   */
  whenReady(action) {
    if (this.#core) this.call(action);
    else this.#ready.then(() => this.call(action));
  }

  /**
   * The CDN has answered a request with no word from the loader. That must still learn that the player is live.
   * @param {number} askedAt
   * @param {import("./load.js").Wanted | undefined} wanted
   * @param {number} length
   */
  onUnseenLoad(askedAt, wanted, length) {
    this.unseenBytes += length;
    if (!wanted) return;
    this.whenReady((core) => {
      const id = core.begin(askedAt, wanted);
      if (id !== undefined) core.onWhole(performance.now(), id, 0, 0, 0);
    });
  }

  /** Frees its memory, which the page's players share. */
  close() {
    this.whenReady((core) => {
      this.#core = undefined;
      core.free();
    });
  }
}
