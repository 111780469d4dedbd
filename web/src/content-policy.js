// The page's Content Security Policy: what it has refused the player, and its Trusted Types.

/** A browser may report a violation a moment after the failure that it caused. */
const REPORT_MS = 200;

let typePolicy;

/** Marks our own markup or script address as trusted, for a page that requires Trusted Types. */
export function trusted(kind, text) {
  const rules = { createHTML: (it) => it, createScriptURL: (it) => it };
  try {
    typePolicy ??= globalThis.trustedTypes?.createPolicy("swarmcast", rules);
  } catch {
    // The page allows no policy of this name. That matters only if it requires the types too.
  }
  return typePolicy?.[`create${kind}`](text) ?? text;
}

/**
 * Notes violations until `signal` aborts. Other scripts cause them too, so one is never a reason to
 * stop, but only the explanation of a failure that the player has met.
 */
export class Violations {
  #seen = new Set();

  constructor(signal) {
    const note = ({ disposition, effectiveDirective, blockedURI }) => {
      if (disposition === "enforce") this.#seen.add(`${effectiveDirective} ${blockedURI}`);
    };
    document.addEventListener("securitypolicyviolation", note, { signal });
  }

  /** What the policy lacks, if that is why the core did not load. */
  async ofCore() {
    await new Promise((resolve) => setTimeout(resolve, REPORT_MS));
    if (this.#find(/^worker-src blob/)) return "blob: in worker-src";
    if (this.#find(/^worker-src /)) return "the worker’s address in worker-src";
    if (this.#find(/^script-src wasm-eval/)) return "'wasm-unsafe-eval' in script-src";
    if (this.#find(/^connect-src .*\.wasm$/)) return "the player’s own address in connect-src";
  }

  /** The same, if that is why the video element failed. */
  async ofVideo() {
    await new Promise((resolve) => setTimeout(resolve, REPORT_MS));
    if (this.#find(/^media-src blob/)) return "blob: in media-src";
  }

  /** The same, if that is why no server of `link` answers. */
  ofServers(link) {
    for (const violation of this.#seen) {
      const [, server, host] = violation.match(/^connect-src (https?:\/\/([^/]+))/) ?? [];
      if (host && link.includes(host)) return `${server} in connect-src`;
    }
  }

  #find(pattern) {
    return [...this.#seen].some((it) => pattern.test(it));
  }
}
