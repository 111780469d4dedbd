// One peer connection. Only the page can make one, but its datagrams go straight to the worker.

import { CHANNEL_OPTIONS, DataChannel } from "./data-channel.js";

export class Connection {
  #id;
  #port;
  #peer;
  #ice;
  /** The data channel, in a browser that cannot hand it to the worker. */
  #relayed;

  /** `id` is the core's number for it, and `port` leads to the worker. */
  constructor(id, port, create, { offer, gathers }, observer) {
    [this.#id, this.#port] = [id, port];
    this.#open(create, offer, gathers, observer).catch(() => this.#tell("onClosed"));
  }

  async #open(create, offer, gathers, observer) {
    const peer = (this.#peer = create());
    this.#addChannel();
    this.#ice = observer.watch(peer);
    if (offer) await peer.setRemoteDescription({ type: "offer", sdp: offer });
    await peer.setLocalDescription();
    if (gathers) await this.#ice.gathered;
    this.#tell("onDescribed", peer.localDescription.sdp);
  }

  #addChannel() {
    const channel = this.#peer.createDataChannel("", CHANNEL_OPTIONS);
    if (this.#port.transfer(channel, "takeChannel", this.#id)) return;
    this.#relayed = new DataChannel(channel, {
      open: () => this.#tell("onOpen"),
      datagram: (bytes) => this.#tell("onDatagram", bytes),
      closed: () => this.#tell("onClosed"),
    });
  }

  #tell(event, ...details) {
    this.#port.call(event, this.#id, ...details);
  }

  accept(answer) {
    this.#ice
      ?.beforeAnswer()
      .then(() => this.#peer.setRemoteDescription({ type: "answer", sdp: answer }))
      .catch(() => this.#tell("onClosed"));
  }

  opened() {
    this.#ice.opened();
  }

  relay(datagram) {
    this.#relayed?.send(datagram);
  }

  close() {
    this.#ice?.closing();
    this.#peer?.close();
  }
}
