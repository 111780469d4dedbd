// What ICE shows of this tab's network, for the core to choose parents that it can reach.

import { describeLocally } from "./local-description.js";
import { checkNetwork } from "./network-check.js";

/** If no STUN server has answered by now, we make do with local addresses. */
const GATHERING_MS = 1000;
/** After the page's first public address, one in the other version of IP is given this long to come. */
const OTHER_VERSION_MS = 100;
/** A spare tells all the addresses that it has gathered within this time. */
const TELLING_MS = 10;
/** A STUN server that has left a connection without an address is doubted for this long. */
const DOUBT_MS = 30_000;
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
  /** For each version of IP in which we have had a public address, whether it is IPv6. */
  #versions = new Set();
  /** If we have only one version by then, we take it that there is no other. */
  #otherVersionDue;
  /** The connection that `findAddresses` has made. */
  #finder;
  #doubtEnds = 0;
  /** The public addresses that our connections have had. */
  #addresses = new Set();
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

  get hasAddress() {
    return this.#versions.size > 0;
  }

  get doubtsServer() {
    return performance.now() < this.#doubtEnds;
  }

  /** Finds our public addresses with a connection to nobody, if no other has shown any yet. */
  async findAddresses(configuration) {
    if (this.hasAddress) return;
    this.close();
    const peer = (this.#finder = new RTCPeerConnection(configuration));
    // It is left to report a second version of IP that comes late.
    setTimeout(() => peer.close(), 2 * GATHERING_MS);
    peer.createDataChannel("");
    this.#gather(peer, new Set());
    await describeLocally(peer);
  }

  /** See {@link checkNetwork}. */
  async checkNetwork(configuration, parents, onChanged) {
    this.close();
    this.#finder = new RTCPeerConnection(configuration);
    await checkNetwork(this.#finder, this.#addresses, parents, onChanged);
  }

  close() {
    this.#finder?.close();
  }

  /** Returns what a connection is to call as it goes through its steps. */
  watch(peer) {
    const versions = new Set();
    /** The ports that the peer's checks came from before we could have sent it anything. */
    let unsolicited = [];
    let answered = Infinity;
    // Without an address from a server, there is nothing to compare a peer's with.
    const isInspected = () => versions.has(false) && this.#inspected < INSPECTED_CONNECTIONS;
    return {
      gathered: this.#gather(peer, versions),
      beforeAnswer: async () => {
        if (isInspected())
          unsolicited = (await candidatePairs(peer)).map(({ remote }) => remote?.port);
        answered = performance.now();
      },
      opened: () => {
        [answered, this.#hasChecked] = [Infinity, true];
        if (isInspected()) this.#inspect(peer, unsolicited).catch(() => {});
      },
      closing: () => {
        const isChecking = ["new", "checking", "failed"].includes(peer.iceConnectionState);
        if (!isChecking || performance.now() - answered <= CHECK_MS) return;
        this.#hasChecked ||= peer.iceConnectionState !== "new";
        this.#report("failed");
      },
    };
  }

  /** Resolves once `peer` has a public address in each version of IP that it is likely to. */
  #gather(peer, versions) {
    return new Promise((resolve) => {
      setTimeout(() => {
        const isWaiting =
          peer.iceGatheringState === "gathering" && peer.signalingState !== "closed";
        if (isWaiting && (versions.size === 0 || this.doubtsServer))
          this.#doubtEnds = performance.now() + DOUBT_MS;
        resolve();
      }, GATHERING_MS);
      // A spare tells its candidates one interface at a time, so the first says nothing of the rest.
      peer.onicecandidate = ({ candidate }) => {
        if (!candidate?.candidate) return resolve();
        if (candidate.type !== "srflx") return;
        this.#addresses.add(candidate.address);
        versions.add(isIpv6(candidate));
        this.#versions.add(isIpv6(candidate));
        this.#report(isIpv6(candidate) ? "public-ipv6" : "public-ipv4");
        this.#otherVersionDue ??= performance.now() + OTHER_VERSION_MS;
        const wait = Math.max(this.#otherVersionDue - performance.now(), TELLING_MS);
        if (versions.size === 2) resolve();
        else if (this.#versions.size < 2) setTimeout(resolve, wait);
      };
    });
  }

  /** A pair's local candidate is peer-reflexive if the peer saw an address that no server did. */
  async #inspect(peer, unsolicited) {
    const pairs = (await candidatePairs(peer)).filter(({ state }) => state === "succeeded");
    const mapped = pairs.filter(({ local }) => local?.candidateType === "srflx" && !isIpv6(local));
    const remapped = pairs.some(({ local }) => local?.candidateType === "prflx" && !isIpv6(local));
    if (mapped.length === 0 && !remapped) return;
    this.#inspected += 1;
    this.#report(mapped.length > 0 ? "same-mapping" : "different-mapping");
    // An early check may have come by the local network, in which case that pair works too.
    const isStranger = ({ remote }) =>
      remote?.candidateType === "prflx" || unsolicited.includes(remote?.port);
    if (mapped.length === pairs.length && mapped.some(isStranger)) this.#report("unsolicited");
  }
}
