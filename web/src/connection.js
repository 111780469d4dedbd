// One peer connection, with the one data channel that carries our datagrams.

/** Both ends make the channel alike, which saves a round trip. Coding repairs what is lost. */
const CHANNEL = { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 };
/** While its oldest datagram has waited this long, a channel takes no more: they would be late. */
const LONGEST_WAIT_MS = 250;

export class Connection {
  #peer;
  #channel;
  #listener;
  #ice;
  /** The datagrams that the browser may still hold, oldest first, and their total length. */
  #waiting = [];
  #waitingBytes = 0;

  /** `listener` has `described(sdp)`, `open()`, `datagram(bytes)` and `closed()`. */
  constructor(create, { offer, gathers }, observer, listener) {
    this.#listener = listener;
    this.#open(create, offer, gathers, observer).catch(() => listener.closed());
  }

  async #open(create, offer, gathers, observer) {
    const peer = (this.#peer = create());
    const channel = (this.#channel = peer.createDataChannel("", CHANNEL));
    channel.binaryType = "arraybuffer";
    const ice = (this.#ice = observer.watch(peer));
    channel.onopen = () => {
      ice.opened();
      this.#listener.open();
    };
    channel.onclose = this.#listener.closed;
    channel.onmessage = ({ data }) => this.#listener.datagram(new Uint8Array(data));

    if (offer) await peer.setRemoteDescription({ type: "offer", sdp: offer });
    await peer.setLocalDescription();
    if (gathers) await ice.gathered;
    this.#listener.described(peer.localDescription.sdp);
  }

  accept(answer) {
    this.#ice
      ?.beforeAnswer()
      .then(() => this.#peer.setRemoteDescription({ type: "answer", sdp: answer }))
      .catch(this.#listener.closed);
  }

  send(datagram) {
    const channel = this.#channel;
    const [waiting, now] = [this.#waiting, performance.now()];
    while (waiting.length > 0 && this.#waitingBytes - waiting[0].length >= channel.bufferedAmount) {
      this.#waitingBytes -= waiting.shift().length;
    }
    if (channel.readyState !== "open" || now - waiting[0]?.since > LONGEST_WAIT_MS) return;
    try {
      channel.send(datagram);
      waiting.push({ since: now, length: datagram.length });
      this.#waitingBytes += datagram.length;
    } catch {
      // It closed this very moment, and will say so.
    }
  }

  close() {
    this.#ice?.closing();
    this.#peer?.close();
  }
}
