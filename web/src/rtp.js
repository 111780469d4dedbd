// The page's side of a link that carries each datagram in place of one frame of RTP audio.
// The browser then adds no congestion window and no acknowledgements. See journal 185.

import { isChromium, isFirefox, isHandheld, isTelevision } from "./engine.js";

/** A track that runs by the clock makes 50 frames a second, so it takes this many to carry a stream. */
const CLOCKED_TRACKS = 5;
/** Without this, Chromium paces a connection's first packets, which spoils the core's probe of the line. */
const UNPACED = "x-google-start-bitrate=100000;x-google-max-bitrate=1000000";
/** PCMU costs next to nothing to encode. With no header extensions, a packet has 22 bytes of framing. */
const AUDIO = [
  "a=rtcp-mux",
  "a=rtcp-rsize",
  "a=rtpmap:0 PCMU/8000",
  "a=ptime:10",
  `a=fmtp:0 ${UNPACED}`,
];

/** Chromium makes frames as fast as it is given silence. Elsewhere they come by the clock. */
const hasGenerator = () => typeof MediaStreamTrackGenerator === "function";

/** The core's `RtpSupport`. A phone or a television might take the track for a call, and none has been tried. */
export function rtpSupport() {
  if (typeof RTCRtpScriptTransform !== "function") return "missing";
  const isTested = (isChromium() || isFirefox()) && !isHandheld() && !isTelevision();
  return isTested ? "tested" : "untested";
}

/** The kind and the name of each section of a description, in order. */
const sectionsOf = (sdp) =>
  Array.from(sdp.matchAll(/^m=(\w+).*?^a=mid:(\S+)/gms), ([, kind, mid]) => ({ kind, mid }));

/**
 * The core writes a peer's description with only a data channel. This lays it out as `sections`, of
 * which the first audio ones hold the peer's `streams`, and take our `tracks`. Each end writes the
 * other's description for itself, so the two need not agree on the layout.
 */
function withAudio(sdp, sections, streams, tracks) {
  const [head, body] = sdp.split(/^(?=m=)/m);
  const lines = body.trim().split("\r\n");
  const only = (pattern) => lines.filter((line) => pattern.test(line));
  const audio = (nth) => {
    if (nth >= streams.length) return [...AUDIO, streams.length > 0 ? "a=recvonly" : "a=inactive"];
    return [
      ...AUDIO,
      nth < tracks ? "a=sendrecv" : "a=sendonly",
      `a=ssrc:${streams[nth]} cname:peer`,
    ];
  };
  let placed = 0;
  const written = sections.flatMap(({ kind, mid }, nth) => [
    kind === "audio" ? "m=audio 9 UDP/TLS/RTP/SAVPF 0" : lines[0],
    ...only(/^(c=|a=(ice-|fingerprint|setup))/),
    `a=mid:${mid}`,
    ...(kind === "audio" ? audio(placed++) : only(/^a=sctp/)),
    ...(nth === 0 ? only(/^a=candidate/) : []),
  ]);
  const bundle = `BUNDLE ${sections.map(({ mid }) => mid).join(" ")}`;
  return `${head.replace("BUNDLE 0", bundle)}${written.join("\r\n")}\r\n`;
}

/** The audio tracks of one peer connection. Their frames go to the worker, and are never played. */
export class RtpTracks {
  #id;
  #peer;
  #port;
  #senders = [];
  #count = hasGenerator() ? 1 : CLOCKED_TRACKS;
  /** Whether the peer takes RTP too. */
  isAgreed = false;

  constructor(id, peer, port) {
    [this.#id, this.#peer, this.#port] = [id, peer, port];
  }

  /** Adds the tracks for an offer of ours. */
  async prepareOffer() {
    const add = (_, nth) => this.#equip(this.#peer.addTransceiver("audio"), nth);
    await Promise.all(Array.from({ length: this.#count }, add));
  }

  /** Takes the offer of a peer that sends `streams`, which are SSRCs. */
  async takeOffer(offer, streams) {
    this.isAgreed = true;
    const length = Math.max(this.#count, streams.length);
    const audio = Array.from({ length }, (_, nth) => ({ kind: "audio", mid: nth + 1 }));
    const sdp = withAudio(offer, [{ kind: "application", mid: 0 }, ...audio], streams, this.#count);
    await this.#peer.setRemoteDescription({ type: "offer", sdp });
    await Promise.all(this.#peer.getTransceivers().map((it, nth) => this.#equip(it, nth)));
  }

  /** Takes the answer of a peer that sends `streams`. If it has none, it takes no RTP either. */
  async takeAnswer(answer, streams) {
    const peer = this.#peer;
    const apply = () => {
      const sdp = withAudio(answer, sectionsOf(peer.localDescription.sdp), streams, this.#count);
      return peer.setRemoteDescription({ type: "answer", sdp });
    };
    this.isAgreed = streams.length > 0;
    await apply();
    if (streams.length <= this.#count) return;
    // It has more tracks than we offered. Adding receivers for them needs no word with the peer.
    for (let nth = this.#count; nth < streams.length; nth++) {
      this.#equip(peer.addTransceiver("audio", { direction: "recvonly" }), nth);
    }
    await peer.setLocalDescription();
    await apply();
  }

  /** Stops or starts a track that runs by the clock. */
  setRunning(nth, isRunning) {
    const { sender, track } = this.#senders[nth];
    sender.replaceTrack(isRunning ? track : null).catch(() => {});
  }

  close() {
    this.#senders.forEach(({ track }) => track.stop());
  }

  async #equip(transceiver, nth) {
    const [{ sender, receiver }, id, { worker }] = [transceiver, this.#id, this.#port];
    receiver.transform = new RTCRtpScriptTransform(worker, { id });
    if (nth >= this.#count) return;
    transceiver.direction = "sendrecv";
    sender.transform = new RTCRtpScriptTransform(worker, { id, sender: nth });
    // The silence of the incoming track is a source that needs no gesture and no permission.
    const track = hasGenerator() ? new MediaStreamTrackGenerator("audio") : receiver.track;
    if (track.writable) this.#port.transfer(track.writable, "tellLink", id, "takeGenerator");
    this.#senders[nth] = { sender, track };
    await sender.replaceTrack(track);
  }
}
