// The worker's end of one peer connection: a data channel, and usually RTP as well.

import { DataChannel } from "../data-channel.js";
import { RtpSender } from "./rtp-sender.js";

async function readEach(reader, take) {
  const ended = () => ({ done: true });
  for (let next; !(next = await reader.read().catch(ended)).done;) take(next.value);
}

export class Link {
  #id;
  #port;
  #listener;
  /** Missing if the browser has kept it on the page. */
  #channel;
  #isChannelOpen = false;
  #rtp;
  #readers = [];
  isOpen = false;

  /** `listener` has `open()`, `datagram(bytes, isByRtp, readArrival)` and `closed()`. */
  constructor(id, port, listener) {
    [this.#id, this.#port, this.#listener] = [id, port, listener];
    this.#rtp = new RtpSender((...details) => port.call("setRunning", id, ...details));
  }

  // What the page hands over, and tells.

  takeChannel(channel) {
    this.#channel = new DataChannel(channel, {
      open: () => this.onChannelOpen(),
      datagram: (bytes) => this.onChannelDatagram(bytes),
      closed: () => this.onClosed(),
    });
    if (channel.readyState === "open") this.onChannelOpen();
  }

  takeGenerator(writable) {
    this.#rtp.takeGenerator(writable);
  }

  /** No frame that arrives is passed on, so nothing is decoded or played. */
  takeTransformer({ readable, writable, options: { sender } }) {
    const receive = (frame) =>
      this.#receive(new Uint8Array(frame.data), true, () => frame.getMetadata().receiveTime);
    const reader = readable.getReader();
    this.#readers.push(reader);
    readEach(reader, sender === undefined ? receive : this.#rtp.addTrack(sender, writable));
  }

  onRtpOpen() {
    this.#rtp.start();
    this.#open();
  }

  onChannelOpen() {
    this.#isChannelOpen = true;
    this.#open();
  }

  onChannelDatagram(bytes) {
    this.#receive(bytes, false);
  }

  onClosed() {
    this.#listener.closed();
  }

  // What the core asks.

  send(datagram) {
    if (this.#channel) this.#channel.send(datagram);
    else this.#port.call("relay", this.#id, datagram);
  }

  /** Tracks that run by the clock can run out of frames, and the channel then takes what is over. */
  sendByRtp(datagram) {
    if (this.#rtp.isReady || !this.#isChannelOpen) this.#rtp.send(datagram);
    else this.send(datagram);
  }

  /** A transform's streams outlast its connection, and would keep all of this alive. */
  close() {
    this.#readers.forEach((reader) => reader.cancel().catch(() => {}));
    this.#rtp.close();
  }

  /** A datagram can overtake the page's word that the connection is up. */
  #receive(bytes, isByRtp, readArrival) {
    this.#open();
    this.#listener.datagram(bytes, isByRtp, readArrival);
  }

  #open() {
    if (this.isOpen) return;
    this.isOpen = true;
    this.#listener.open();
  }
}
