// Lets a browser start on H.264 keyframes that are not IDR pictures. See journal 449.
//
// With open GOPs, the pictures after such a keyframe tell the decoder to forget some from before it.
// Chromium gives up if it never had them, so those commands are taken out. With intra refresh, it
// discards keyframes that say they need time to become whole, so they are made to say that they do not.
// No coded picture changes, and every change is made in place.

import { readPicture, readSequence, readSlice } from "./h264.js";
import { packetsOf, payloadOf, pidOf, readTimestamps } from "./ts-packets.js";

const [SLICE, IDR, SEI, SPS, PPS] = [1, 5, 6, 7, 8];
const RECOVERY_POINT = 6;
/** A recovery point's first byte, if it needs no more frames. */
const RECOVERS_AT_ONCE = 0b1000_0100;

const numberIn = (bytes, at, length) =>
  bytes.subarray(at, at + length).reduce((sum, it) => 256 * sum + it, 0);

/** Where the contents of a box with this name first begin, or 3 if there is none. */
const placeOf = (bytes, name) => new TextDecoder("latin1").decode(bytes).indexOf(name) + 4;

/** The contents of the boxes that are named by this path. */
function* boxesAt(bytes, [name, ...rest]) {
  for (let at = 0, length; (length = numberIn(bytes, at, 4)) >= 8; at += length) {
    if (String.fromCharCode(...bytes.subarray(at + 4, at + 8)) !== name) continue;
    const contents = bytes.subarray(at + 8, at + length);
    yield* rest.length > 0 ? boxesAt(contents, rest) : [contents];
  }
}

function recoverAtOnce(sei) {
  let at = 1;
  const take = () => (sei[at] === 255 ? sei[at++] + take() : sei[at++]);
  while (at + 2 < sei.length) {
    const [type, length] = [take(), take()];
    if (type === RECOVERY_POINT && sei[at] < 0x80) sei[at] = RECOVERS_AT_ONCE;
    // A message's length does not count the bytes that escape it.
    for (let left = length; left > 0 && at < sei.length; left--, at++) {
      if (sei[at] === 3 && sei[at - 1] === 0 && sei[at - 2] === 0) at++;
    }
  }
}

/** Follows what one decoder is given. */
export class RecoveryPoints {
  #sequences = new Map();
  #pictures = new Map();
  #videoPid;
  /** The number of the `first` frame, and how many have come `since`, while older ones may be named. */
  #start = {};

  /** The decoder has nothing from before the next keyframe. */
  restart() {
    this.#start = {};
  }

  /** Takes an initialisation segment. Encrypted video is left alone. */
  readInit(bytes) {
    this.restart();
    this.#sequences.clear();
    let at = placeOf(bytes, "avcC");
    if (at < 4 || placeOf(bytes, "encv") > 3 || (bytes[at + 4] & 3) !== 3) return;
    at += 5;
    for (const mask of [0x1f, 0xff]) {
      for (let left = bytes[at++] & mask; left > 0; left--) {
        this.#take(bytes.subarray(at + 2, (at += 2 + numberIn(bytes, at, 2))));
      }
    }
  }

  /** Takes a `moof` and its `mdat`. A run of sound does not begin with a length that fits in those. */
  applyToChunk(bytes) {
    if (this.#sequences.size === 0) return;
    for (const run of boxesAt(bytes, ["moof", "traf", "trun"])) {
      let at = run[3] & 1 ? numberIn(run, 8, 4) : bytes.length;
      for (let end; (end = at + 4 + numberIn(bytes, at, 4)) <= bytes.length; at = end) {
        const unit = bytes.subarray(at + 4, end);
        if (unit.length === 0) break;
        const { header, saved } = this.#take(unit) ?? {};
        if (!header) continue;
        unit.copyWithin(0, saved).set(header);
        unit.fill(0, unit.length - saved);
      }
    }
  }

  /** Takes whole packets. A header that goes on in the next call is left as it is. */
  applyToTs(bytes) {
    const payloads = [];
    for (const packet of packetsOf(bytes)) {
      if (readTimestamps(packet)?.kind === "video") this.#videoPid ??= pidOf(packet);
      if (pidOf(packet) === this.#videoPid) payloads.push(payloadOf(packet));
    }
    const video = new Uint8Array(bytes.length);
    const places = [0];
    for (const payload of payloads) {
      video.set(payload, places.at(-1));
      places.push(places.at(-1) + payload.length);
    }
    const starts = [];
    for (let at = video.indexOf(1); at >= 0; at = video.indexOf(1, at + 1)) {
      if (video[at - 1] === 0 && video[at - 2] === 0) starts.push(at + 1);
    }
    starts.forEach((at, nth) => {
      const end = nth + 1 < starts.length ? starts[nth + 1] - 3 : places.at(-1);
      const { header, saved } = this.#take(video.subarray(at, end)) ?? {};
      // The unit's end may not have come, so the spare bytes go before its start code.
      if (header) video.set([...Array(saved + 2).fill(0), 1, ...header], at - 3);
    });
    payloads.forEach((it, nth) => it.set(video.subarray(places[nth], places[nth + 1])));
  }

  /** For a slice that needs another `header`, returns that and how many bytes are `saved` by it. */
  #take(unit) {
    const type = unit[0] & 0x9f;
    try {
      if (type === SPS || type === PPS) {
        const set = type === SPS ? readSequence(unit) : readPicture(unit);
        (type === SPS ? this.#sequences : this.#pictures).set(set.id, set);
      }
      // Until then it may be another codec.
      if (this.#sequences.size === 0) return undefined;
      if (type === SEI) recoverAtOnce(unit);
      if (type === IDR) this.#start = undefined;
      const isReference = type === SLICE && unit[0] !== SLICE;
      if (isReference && this.#start) return this.#takeSlice(unit);
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
    return undefined;
  }

  #takeSlice(unit) {
    const slice = readSlice(unit, this.#sequences, this.#pictures);
    const { first = slice.frameNumber, since: earlier = 0 } = this.#start;
    const since = (slice.frameNumber - first + slice.period) % slice.period;
    // No picture is kept for a whole turn of the numbers.
    this.#start = since < earlier ? undefined : { first, since };
    const kept = slice.forgets?.filter((back) => back <= (slice.isField ? 2 * since + 1 : since));
    if (!this.#start || kept?.length === slice.forgets?.length) return undefined;
    const header = slice.headerWith(kept);
    return header.length <= slice.length
      ? { header, saved: slice.length - header.length }
      : undefined;
  }
}
