// What ICE shows of this tab's network, for the core to choose parents that it can reach.

/** Checks that have gone unanswered for this long have failed. */
const CHECK_MS = 2000;
/** Statistics are dear to read, and this many connections are enough to tell. */
const INSPECTED_CONNECTIONS = 16;

const isIpv6 = (candidate) => candidate.address?.includes(":") ?? false;

/** Each candidate pair, with its two candidates. */
async function candidatePairs(peer) {
  const stats = await peer.getStats();
  const pairs = [...stats.values()].filter(({ type }) => type === "candidate-pair");
  return pairs.map((pair) => ({
    state: pair.state,
    local: stats.get(pair.localCandidateId),
    remote: stats.get(pair.remoteCandidateId),
  }));
}

/** One for a page. `report` takes the name of one of the core's `PathEvent`s. */
export class IceObserver {
  #report;
  #inspected = 0;
  /** Whether any answered connection has begun its checks. It is undefined until one has had time to. */
  #hasChecked;

  constructor(report) {
    this.#report = report;
  }

  /** The browser has not so much as tried a path, as when an extension or a policy disables WebRTC. */
  get isDisabled() {
    return this.#hasChecked === false;
  }

  /**
   * Returns what a connection is to call as it goes through its steps. `addresses()` gives its
   * public ones, and `blamesNat()` whether its failure would say anything of our NAT.
   */
  watch(peer, addresses, blamesNat) {
    const ports = () => addresses().flatMap(({ host, port }) => (host.includes(":") ? [] : +port));
    /** The ports that the peer's checks came from before we could have sent it anything. */
    let unsolicited = [];
    let answered = Infinity;
    // Without an address from a server, there is nothing to compare a peer's with.
    const isInspected = () => ports().length > 0 && this.#inspected < INSPECTED_CONNECTIONS;
    return {
      beforeAnswer: async () => {
        if (isInspected())
          unsolicited = (await candidatePairs(peer)).map(({ remote }) => remote?.port);
        answered = performance.now();
      },
      opened: () => {
        [answered, this.#hasChecked] = [Infinity, true];
        if (isInspected()) this.#inspect(peer, ports(), unsolicited).catch(() => {});
      },
      closing: () => {
        const isChecking = ["new", "checking", "failed"].includes(peer.iceConnectionState);
        if (!isChecking || performance.now() - answered <= CHECK_MS) return;
        this.#hasChecked ||= peer.iceConnectionState !== "new";
        if (blamesNat()) this.#report("failed");
      },
    };
  }

  /** A pair's local candidate is where the peer saw us, which should be one of our public `ports`. */
  async #inspect(peer, ports, unsolicited) {
    const pairs = (await candidatePairs(peer)).filter(({ state }) => state === "succeeded");
    const translated = pairs.filter(
      ({ local }) => /^[sp]rflx$/.test(local?.candidateType) && !isIpv6(local),
    );
    if (translated.length === 0) return;
    const mapped = translated.filter(({ local }) => ports.includes(local.port));
    this.#inspected += 1;
    this.#report(mapped.length > 0 ? "same-mapping" : "different-mapping");
    // An early check may have come by the local network, in which case that pair works too.
    const isStranger = ({ remote }) =>
      remote?.candidateType === "prflx" || unsolicited.includes(remote?.port);
    if (mapped.length === pairs.length && mapped.some(isStranger)) this.#report("unsolicited");
  }
}
