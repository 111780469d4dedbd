// One peer connection. Only the page can make one, but its datagrams go straight to the worker.

import { CHANNEL_OPTIONS, DataChannel } from "./data-channel.js";
import { describeLocally } from "./local-description.js";
import { RtpTracks } from "./rtp.js";

export class Connection {
  #id;
  #port;
  #peer;
  #ice;
  #tracks;
  #public = [];
  /** The data channel, in a browser that cannot hand it to the worker. */
  #relayed;
  #isClosed = false;
  #isAnswered = false;
  #isParentsCard = false;
  #onDescribed;
  /** Resolves to our SDP, or to nothing if there will be none. */
  described = new Promise((resolve) => (this.#onDescribed = resolve));
  #onClose = () => {};

  /** `id` is the core's number for it, and `port` leads to the worker. */
  constructor(id, port) {
    [this.#id, this.#port] = [id, port];
  }

  /**
   * Makes our offer or answer, and resolves when only the wait for our addresses is left. The second
   * argument has the details of the core's `Host.connect`. A `card` offers even after answering.
   */
  describe(create, call, network) {
    if (this.#isClosed) return undefined;
    // A peer connection that is closed never settles what it had begun.
    const closed = new Promise((resolve) => (this.#onClose = resolve));
    const described = this.#describe(create, call, network).catch(() => this.#tell("onClosed"));
    return Promise.race([described, closed]);
  }

  async #describe(create, { offer, gathers, streams, card }, network) {
    const { addresses, ice } = network;
    const peer = (this.#peer = create());
    this.#addChannel();
    const { asksEach: asks, changesPorts } = addresses;
    const gathered = gathers && addresses.gather(peer, asks);
    this.#isParentsCard = card === "parent";
    const blamesNat = async () => {
      if (card === "child") return false;
      // No answer shows that a card's parent is still there, so its silence counts only with other grounds.
      if (!gathers || this.#public.length > 0) return !card || changesPorts;
      // It had no address, and the server may just have been slow to give one.
      await network.findAddresses();
      return addresses.known.size === 0;
    };
    // A port that is known to be wrong could only confirm what we think of our NAT.
    this.#ice = ice.watch(peer, () => (changesPorts && !asks ? [] : this.#public), blamesNat);
    if (streams) await this.#addTracks(offer, streams);
    else if (offer) await peer.setRemoteDescription({ type: "offer", sdp: offer });
    await describeLocally(peer);
    if (card && offer) await describeLocally(peer);
    const send = (found) => {
      if (found) this.#public = addresses.of(found);
      const lines = this.#public.map(
        ({ priority, host, port }) =>
          `a=candidate:0 1 udp ${priority} ${host} ${port} typ srflx\r\n`,
      );
      const sdp = peer.localDescription.sdp + lines.join("");
      this.#port.call("onDescribed", this.#id, sdp, changesPorts);
      this.#onDescribed(sdp);
    };
    Promise.resolve(gathered)
      .then(send)
      .catch(() => this.#tell("onClosed"));
  }

  #addChannel() {
    const channel = this.#peer.createDataChannel("", CHANNEL_OPTIONS);
    if (this.#port.transfer(channel, "tellLink", this.#id, "takeChannel")) return;
    this.#relayed = new DataChannel(channel, {
      open: () => this.#tell("onChannelOpen"),
      datagram: (bytes) => this.#tell("onChannelDatagram", bytes),
      closed: () => this.#tell("onClosed"),
    });
  }

  #addTracks(offer, streams) {
    const peer = this.#peer;
    this.#tracks = new RtpTracks(this.#id, peer, this.#port);
    // RTP can flow as soon as DTLS is done, a round trip before the channel opens.
    peer.onconnectionstatechange = () => {
      if (peer.connectionState === "connected" && this.#tracks.isAgreed) this.#tell("onRtpOpen");
    };
    return offer ? this.#tracks.takeOffer(offer, streams) : this.#tracks.prepareOffer();
  }

  #tell(event, ...details) {
    if (event === "onClosed") this.#onDescribed();
    this.#port.call("tellLink", this.#id, event, ...details);
  }

  /** Only the first answer counts. The core gives an early card the same one again. */
  accept(answer, streams) {
    if (this.#isAnswered) return;
    this.#isAnswered = true;
    const apply = (sdp) =>
      this.#tracks?.takeAnswer(sdp, streams) ??
      this.#peer.setRemoteDescription({ type: "answer", sdp });
    this.#ice?.answer(answer, apply, this.#isParentsCard).catch(() => this.#tell("onClosed"));
  }

  setRunning(track, isRunning) {
    this.#tracks.setRunning(track, isRunning);
  }

  opened() {
    this.#ice.opened();
  }

  relay(datagram) {
    this.#relayed?.send(datagram);
  }

  close() {
    this.#isClosed = true;
    this.#onClose();
    this.#ice?.closing();
    this.#tracks?.close();
    this.#peer?.close();
  }
}
