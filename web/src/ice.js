// What ICE shows of this tab's network, for the core to choose parents that it can reach.

/** Checks that have gone unanswered for this long have failed. */
const CHECK_MS = 2000;
/** A parent's first checks have come by now, if our NAT lets them in. */
const FILTER_TEST_MS = 250;
const IPV4_CANDIDATE = /^a=(candidate:.* [\d.]+ )(\d+)( typ host)/gm;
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
  /** The connection that is testing our NAT's filter, or has done so. */
  #tester;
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
    const noteUnsolicited = async () => {
      const remotes = (await candidatePairs(peer)).map(({ remote }) => remote);
      unsolicited = remotes.filter((it) => it?.candidateType === "prflx").map((it) => it.port);
    };
    return {
      /** Has the peer's description taken by `apply`. It `isParentsCard` if the two were told at once. */
      answer: async (sdp, apply, isParentsCard) => {
        if (isInspected()) await noteUnsolicited();
        answered = performance.now();
        // A native node sends no checks.
        if (!isParentsCard || !isInspected() || this.#tester || /ice-lite/.test(sdp))
          return apply(sdp);
        // We first call the wrong port, as we would that of a peer behind a symmetric NAT.
        this.#tester = peer;
        const real = sdp.match(IPV4_CANDIDATE) ?? [];
        await apply(
          sdp.replace(IPV4_CANDIDATE, (_, head, port, tail) => `a=${head}${port ^ 1}${tail}`),
        );
        await new Promise((resolve) => setTimeout(resolve, FILTER_TEST_MS));
        await noteUnsolicited();
        for (const line of real)
          await peer.addIceCandidate({ candidate: line.slice(2), sdpMLineIndex: 0 });
      },
      opened: () => {
        [answered, this.#hasChecked] = [Infinity, true];
        if (isInspected()) this.#inspect(peer, ports(), unsolicited).catch(() => {});
      },
      closing: () => {
        if (this.#tester === peer && answered < Infinity) this.#tester = undefined;
        const isChecking = ["new", "checking", "failed"].includes(peer.iceConnectionState);
        if (!isChecking || performance.now() - answered <= CHECK_MS) return;
        this.#hasChecked ||= peer.iceConnectionState !== "new";
        blamesNat().then((isToBlame) => isToBlame && this.#report("failed"));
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
