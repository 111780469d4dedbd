// One peer connection, with the one data channel that carries our datagrams.

/** Both ends make the channel alike, which saves a round trip. Coding repairs what is lost. */
const CHANNEL = { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 };
/** If no STUN server has answered by now, we make do with local addresses. */
const GATHERING_MS = 1000;
/** A channel this far behind would deliver stream data too late, and hold up reports. */
const MOST_BUFFERED_BYTES = 6000;
const LONGEST_REPORT_BYTES = 400;

export class Connection {
  #peer;
  #channel;
  #listener;

  /** `listener` has `described(sdp)`, `open()`, `datagram(bytes)` and `closed()`. */
  constructor(configuration, offer, listener) {
    this.#listener = listener;
    this.#open(configuration, offer).catch(() => listener.closed());
  }

  async #open(configuration, offer) {
    const peer = (this.#peer = new RTCPeerConnection(configuration));
    const channel = (this.#channel = peer.createDataChannel("", CHANNEL));
    channel.binaryType = "arraybuffer";
    channel.onopen = this.#listener.open;
    channel.onclose = this.#listener.closed;
    channel.onmessage = ({ data }) => this.#listener.datagram(new Uint8Array(data));

    const gathered = new Promise((resolve) => {
      peer.onicecandidate = ({ candidate }) => candidate?.type !== "host" && resolve();
      setTimeout(resolve, GATHERING_MS);
    });
    if (offer) await peer.setRemoteDescription({ type: "offer", sdp: offer });
    await peer.setLocalDescription();
    if (configuration.iceServers.length > 0) await gathered;
    this.#listener.described(peer.localDescription.sdp);
  }

  accept(answer) {
    this.#peer?.setRemoteDescription({ type: "answer", sdp: answer }).catch(this.#listener.closed);
  }

  send(datagram) {
    const channel = this.#channel;
    const limit = MOST_BUFFERED_BYTES * (datagram.length > LONGEST_REPORT_BYTES ? 1 : 2);
    if (channel.readyState !== "open" || channel.bufferedAmount > limit) return;
    try {
      channel.send(datagram);
    } catch {
      // It closed this very moment, and will say so.
    }
  }

  close() {
    this.#peer?.close();
  }
}
