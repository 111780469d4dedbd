/**
 * Makes a peer connection's offer or answer. Before Chromium 80, that takes two steps.
 * @param {RTCPeerConnection} peer
 */
export async function describeLocally(peer) {
  try {
    await peer.setLocalDescription();
  } catch (error) {
    if (!(error instanceof TypeError)) throw error;
    const isAnswer = peer.signalingState === "have-remote-offer";
    await peer.setLocalDescription(await (isAnswer ? peer.createAnswer() : peer.createOffer()));
  }
}
