// The little that a page must know of cards, to show them and pair them with no core. The core is given the
// same cards and the same reply, and deals with whatever is left alone here.

import { bytesOf, partsOf, twoBytes } from "./post.js";

const [TRACKER_MESSAGE, DECK, INTRODUCTION] = [4, 45, 46];
const CHANGES_PORTS = 0x40;
/** So many of a card's addresses are shown. */
const ADDRESSES = 3;
/** Twelve of the longest cards do not fit one datagram. */
const [CARDS_A_DECK, CONTINUED] = [4, 0x20];
/** Hosts on the internet, and the names behind which browsers hide those that are not. */
const HARMLESS =
  /^((?!(0|10|127|169\.254|172\.(1[6-9]|2\d|3[01])|192\.168|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7])|2(2[4-9]|[3-5]\d))\.)([1-9]\d*)(\.(0|[1-9]\d*)){3}|[23][\da-f]{3}:[\da-f:]+|[\da-f-]{36}\.local)$/;

/** @type {(sdp: string, name: string) => string[]} */
const valuesOf = (sdp, name) =>
  sdp.split("\r\n").flatMap((it) => (it.startsWith(name) ? it.slice(name.length) : []));

/** @param {string} text */
const withLength = (text) => [text.length, ...bytesOf(text)];

/** @type {(sdp: string, number: number) => number[]} */
function cardOf(sdp, number) {
  const candidates = valuesOf(sdp, "a=candidate:")
    .map((line) => line.split(" "))
    .filter(([, component, transport]) => component === "1" && /udp/i.test(transport));
  /** @param {string} wanted */
  const ofType = (wanted) => candidates.filter(([, , , , , , , type]) => type === wanted);
  const seen = ofType("srflx");
  const best = [false, true].flatMap(
    (v6) => seen.find((it) => it[4].includes(":") === v6)?.join(" ") ?? [],
  );
  const addresses = [...best.map((it) => it.split(" ")), ...ofType("host")]
    .slice(0, ADDRESSES)
    .map(([, , , , host, port]) => [...withLength(host), ...twoBytes(Number(port))]);
  const streams = new Set(
    valuesOf(sdp, "a=ssrc:").map((it) => parseInt(it, 10).toString(16).padStart(8, "0")),
  );
  if (streams.size > 0) addresses.push([...withLength(`rtp:${[...streams].join("")}`), 0, 0]);
  const words = ["ufrag", "pwd"].flatMap((it) => withLength(valuesOf(sdp, `a=ice-${it}:`)[0]));
  return [...twoBytes(number), ...words, addresses.length, ...addresses.flat()];
}

/**
 * The datagrams that show these cards to a tracker.
 * @param {string[]} descriptions Each card's SDP, by its number.
 * @param {boolean} changesPorts
 */
export function decksOf(descriptions, changesPorts) {
  const digits = valuesOf(descriptions[0], "a=fingerprint:sha-256 ")[0].split(":");
  const cards = descriptions.map(cardOf);
  /** @type {number[][]} */
  const decks = [];
  while (cards.length > 0) {
    const flags = (changesPorts ? CHANGES_PORTS : 0) | (decks.length > 0 ? CONTINUED : 0);
    const some = cards.splice(0, CARDS_A_DECK);
    const head = [TRACKER_MESSAGE, DECK, flags, ...digits.map((it) => parseInt(it, 16))];
    decks.push([...head, some.length, ...some.flat(), 0]);
  }
  return decks;
}

/**
 * The answer for one of our cards, unless it names an address that only the core can judge.
 * @param {Uint8Array} introduction
 */
function answerIn(introduction) {
  const rest = Array.from(introduction.subarray(3));
  const byte = () => rest.shift() ?? 0;
  const number = () => 256 * byte() + byte();
  const text = () => String.fromCharCode(...rest.splice(0, byte()));
  const [card, isIpv4] = [number(), byte() === 4];
  const [ip, port] = [rest.splice(0, isIpv4 ? 4 : 16), number()];
  const isTab = !isIpv4 && ip[0] === 0x01 && ip[1] === 0x57;
  const fingerprint = rest
    .splice(0, 32)
    .map((it) => it.toString(16).padStart(2, "0").toUpperCase());
  const [ufrag, password] = [text(), text()];
  const all = Array.from({ length: byte() }, () => ({ host: text(), port: number() }));
  const streams = all.flatMap(({ host }) => /^rtp:(.*)/.exec(host)?.[1].match(/.{8}/g) ?? []);
  const candidates = all.filter((it) => it.port > 0);
  if (!isTab) candidates.push({ host: ip.join("."), port });
  const isSafe =
    /^[\w+/]+$/.test(ufrag + password) && candidates.every((it) => HARMLESS.test(it.host));
  const lines = [
    "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0",
    ...(isTab ? [] : ["a=ice-lite"]),
    "a=group:BUNDLE 0\r\nm=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\nc=IN IP4 0.0.0.0\r\na=mid:0",
    `a=ice-ufrag:${ufrag}\r\na=ice-pwd:${password}\r\na=fingerprint:sha-256 ${fingerprint.join(":")}`,
    "a=setup:passive\r\na=sctp-port:5000",
    ...candidates.map(
      (it, nth) => `a=candidate:${nth} 1 udp ${2e9 - nth} ${it.host} ${it.port} typ host`,
    ),
  ];
  const sdp = `${lines.join("\r\n")}\r\n`;
  return isSafe ? [{ card, sdp, streams: streams.map((it) => parseInt(it, 16)) }] : [];
}

/** @param {Uint8Array} body The tracker's reply. */
export const answersIn = (body) =>
  partsOf(body)
    .filter(([first, kind]) => first === TRACKER_MESSAGE && kind === INTRODUCTION)
    .flatMap(answerIn);
