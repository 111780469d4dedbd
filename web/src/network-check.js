// Telling a change of network, which kills every link, from an outage, which they outlast.

import { describeLocally } from "./local-description.js";

/** A line that brings an answer this soon was working while our parents seemed silent. */
const PROMPT_MS = 600;
/** So many parents do not all fail at once. */
const MANY_PARENTS = 3;
/** By now the core has gone back to a tracker anyway. */
const PATIENCE_MS = 4000;

/**
 * Asks for our public address afresh. Calls `onChanged` if the answer shows that our links are dead.
 *
 * @param {RTCPeerConnection} peer A new connection, which is closed afterwards.
 * @param {Set<string | null>} known The public addresses that our links were made from.
 * @param {number} parents How many have fallen silent.
 * @param {() => void} onChanged
 */
export async function checkNetwork(peer, known, parents, onChanged) {
  const began = performance.now();
  setTimeout(() => peer.close(), PATIENCE_MS);
  peer.onicecandidate = ({ candidate }) => {
    if (candidate?.type !== "srflx") return;
    const isLineUp = parents >= MANY_PARENTS && performance.now() - began < PROMPT_MS;
    if (!isLineUp && (known.size === 0 || known.has(candidate.address))) return;
    peer.close();
    onChanged();
  };
  peer.createDataChannel("");
  await describeLocally(peer);
}
