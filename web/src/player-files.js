// Downloads the player's own files. If they come from one of a link's two origins, the other has them too.
// See journal 7401.

/** While a download lasts, its server is asked this often whether it is there, and has this long to answer. */
const PROBE_MS = 3000;
/** A connection can die though its server lives. So a download gets a rival after this long, and the next after twice that. */
const PATIENCE_MS = 30_000;

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {string} url */
function answers(url) {
  const asking = fetch(url, { method: "HEAD", cache: "no-store", mode: "no-cors" });
  return Promise.race([asking.catch(() => {}), sleep(PROBE_MS)]);
}

export class PlayerFiles {
  /** The script's address at each server that has the files. The first is the one to ask. */
  #scripts;
  /**
   * How often each address has been asked for.
   * @type {Record<string, number>}
   */
  #asked = {};

  /** @param {string} script The files are beside it. */
  constructor(script) {
    this.#scripts = [script];
  }

  /** @param {{origin?: string, standby?: string}} servers Those of a link. */
  useServers({ origin, standby }) {
    const [script, own] = [this.#scripts[0], new URL(this.#scripts[0])];
    // A damaged link may name anything, and the core says what is wrong with it.
    const pair = [origin, standby].map((it) => /^https?:\/\/[^/]+/.exec(it ?? "")?.[0] ?? "");
    const nth = pair.findIndex((it) => it.replace(/^(http:.*):80$|:443$/, "$1") === own.origin);
    if (nth >= 0 && standby) this.#scripts = [script, pair[1 - nth] + own.pathname];
  }

  /**
   * Resolves as the first `load` does that succeeds. It rejects once one has failed at every server.
   * A download that seems stuck is never cancelled, since it may only be slow.
   * @template T
   * @param {string} name
   * @param {(url: string) => Promise<T>} load
   * @returns {Promise<T>}
   */
  get(name, load) {
    let [attempts, failures, isSettled] = [0, 0, false];
    return new Promise((resolve, reject) => {
      const attempt = () => {
        const [nth, [script]] = [++attempts, this.#scripts];
        const isLatest = () => !isSettled && nth === attempts;
        const giveWay = () => {
          if (!isLatest()) return;
          if (this.#scripts[0] === script) this.#scripts.reverse();
          attempt();
        };
        const onFailure = (/** @type {unknown} */ error) => {
          if (!isLatest() || ++failures < this.#scripts.length) return giveWay();
          isSettled = true;
          reject(error);
        };
        const onSuccess = (/** @type {T} */ file) => {
          isSettled = true;
          resolve(file);
        };
        load(this.#addressOf(name, script)).then(onSuccess, onFailure);
        this.#awaitStall(script, PATIENCE_MS * 2 ** (nth - 1), isLatest).then(giveWay);
      };
      attempt();
    });
  }

  /**
   * A browser remembers a failed import, and queues a request behind a stuck one, so a repeat has another address.
   * @param {string} name
   * @param {string} script
   */
  #addressOf(name, script) {
    const { href } = new URL(name, script);
    const repeats = (this.#asked[href] = (this.#asked[href] ?? -1) + 1);
    return repeats ? `${href}?${repeats}` : href;
  }

  /**
   * Resolves once the server of `script` is silent and the other is not, or the patience is spent.
   * @param {string} script
   * @param {number} patienceMs
   * @param {() => boolean} isWanted
   */
  async #awaitStall(script, patienceMs, isWanted) {
    for (let waitedMs = 0; waitedMs < patienceMs && isWanted(); waitedMs += PROBE_MS) {
      await sleep(PROBE_MS);
      const other = this.#scripts.find((it) => it !== script);
      if (other && isWanted() && !(await answers(script)) && (await answers(other))) return;
    }
  }
}
