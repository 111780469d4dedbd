// Lets a browser start on H.264 keyframes that are not IDR pictures. See journals 449 and 624.
//
// With open GOPs, the pictures after such a keyframe tell the decoder to forget some from before it.
// Chromium gives up if it never had them, so those commands are taken out. With intra refresh, it
// discards keyframes that say they need time to become whole, so they are made to say that they do not.
// No coded picture changes, and but for encrypted keyframes every change is made in place.

import { isChromium } from "./engine.js";
import { readPicture, readSequence, readSlice } from "./h264.js";
import {
  boxesAt,
  numberIn,
  prefixFirstSample,
  sizeField,
  subsamplesIn,
  subtract,
} from "./mp4-boxes.js";
import { PACKET_BYTES, packetsOf, payloadOf, pidOf, readTimestamps } from "./ts-packets.js";

const [SLICE, IDR, SEI, SPS, PPS] = [1, 5, 6, 7, 8];
const RECOVERY_POINT = 6;
/** A recovery point's first byte, if it needs no more frames. */
const RECOVERS_AT_ONCE = 0b1000_0100;
/**
 * A unit of filler and an invalid one, with their lengths. In encrypted video Chromium takes only IDR pictures
 * for keyframes, unless it cannot parse a picture, when it believes the container. Its decoder skips both units.
 */
const UNPARSEABLE_UNITS = [0, 0, 0, 2, 12, 0x80, 0, 0, 0, 2, 0x9e, 0x80];
/** No more than this waits for the end of a slice. */
const MAX_HELD_BYTES = 2 << 20;

/** Where the contents of a box with this name first begin, or 3 if there is none. */
const placeOf = (bytes, name) => new TextDecoder("latin1").decode(bytes).indexOf(name) + 4;

/** Whether a unit with this first byte is a slice of a reference picture that is not an IDR picture. */
const isReference = (first) => (first & 0x9f) === SLICE && first !== SLICE;

/** Returns whether it has a recovery point. */
function recoverAtOnce(sei) {
  let [at, hasOne] = [1, false];
  const take = () => (sei[at] === 255 ? sei[at++] + take() : sei[at++]);
  while (at + 2 < sei.length) {
    const [type, length] = [take(), take()];
    hasOne ||= type === RECOVERY_POINT;
    if (type === RECOVERY_POINT && sei[at] < 0x80) sei[at] = RECOVERS_AT_ONCE;
    // A message's length does not count the bytes that escape it.
    for (let left = length; left > 0 && at < sei.length; left--, at++) {
      if (sei[at] === 3 && sei[at - 1] === 0 && sei[at - 2] === 0) at++;
    }
  }
  return hasOne;
}

/** Follows what one decoder is given. */
export class RecoveryPoints {
  #sequences = new Map();
  #pictures = new Map();
  #videoPid;
  #held;
  #isEncrypted = false;
  /** The number of the `first` frame, and how many have come `since`, while older ones may be named. */
  #start = {};
  #hasHadIdr = false;

  /** The decoder has nothing from before the next keyframe. */
  restart() {
    [this.#start, this.#hasHadIdr] = [{}, false];
  }

  /** Takes an initialisation segment. */
  readInit(bytes) {
    this.restart();
    this.#sequences.clear();
    let at = placeOf(bytes, "avcC");
    this.#isEncrypted = placeOf(bytes, "encv") > 3;
    if (at < 4 || (bytes[at + 4] & 3) !== 3) return;
    at += 5;
    for (const mask of [0x1f, 0xff]) {
      for (let left = bytes[at++] & mask; left > 0; left--) {
        this.#take(bytes.subarray(at + 2, (at += 2 + numberIn(bytes, at, 2))));
      }
    }
  }

  /** Takes a `moof` and its `mdat`, and returns them changed. A run of sound does not begin with a length that fits in those. */
  applyToChunk(bytes) {
    if (this.#sequences.size === 0) return bytes;
    let keyframe;
    for (const track of boxesAt(bytes, ["moof", "traf"])) {
      const runs = [...boxesAt(track, ["trun"])].filter((run) => run[3] & 1);
      const data = runs.map((run) => bytes.subarray(numberIn(run, 8, 4)));
      if (!this.#isEncrypted) data.forEach((it) => this.#applyToRun(it));
      else if (runs.length === 1 && this.#applyToEncrypted(data[0], track)) keyframe = track;
    }
    const isStuck = keyframe && isChromium() && !this.#hasHadIdr;
    return isStuck ? prefixFirstSample(bytes, keyframe, UNPARSEABLE_UNITS) : bytes;
  }

  #applyToRun(bytes) {
    for (let at = 0, end; (end = at + 4 + numberIn(bytes, at, 4)) <= bytes.length; at = end) {
      const unit = bytes.subarray(at + 4, end);
      if (unit.length === 0) break;
      const { header, saved } = this.#take(unit) ?? {};
      if (!header) continue;
      unit.copyWithin(0, saved).set(header);
      unit.fill(0, unit.length - saved);
    }
  }

  /**
   * Only what is in the clear is read. Zeros cannot follow what is not, so the sample is shortened instead.
   * Returns whether the first sample has a recovery point.
   */
  #applyToEncrypted(bytes, track) {
    const subsamples = subsamplesIn(...boxesAt(track, ["senc"]));
    const lengthOf = ({ clear, hidden }) => numberIn(clear, 0, 2) + hidden;
    const runEnd = subsamples.reduce((sum, it) => sum + lengthOf(it), 0);
    if (runEnd > bytes.length) return false;
    let [at, start, beginsAtRecovery] = [0, 0, false];
    for (const subsample of subsamples) {
      const { clear, sample } = subsample;
      for (let end; at < (end = start + numberIn(clear, 0, 2)); at += 4 + numberIn(bytes, at, 4)) {
        const unit = bytes.subarray(at + 4, Math.min(at + 4 + numberIn(bytes, at, 4), end));
        const { header, saved, isAllHeader, isRecoveryPoint } = this.#take(unit) ?? {};
        beginsAtRecovery ||= isRecoveryPoint && sample === 0;
        const size = header && !isAllHeader && sizeField(track, sample);
        if (!size) continue;
        bytes.copyWithin(at + 4, at + 4 + saved, runEnd).set(header, at + 4);
        for (const field of [bytes.subarray(at, at + 4), clear, size]) subtract(field, saved);
      }
      start += lengthOf(subsample);
    }
    return beginsAtRecovery;
  }

  /**
   * Takes whole packets, and returns those that are ready. A slice in CAVLC that may have to change is held
   * until it is whole. In CABAC, a header that goes on in the next call is left as it is.
   */
  applyToTs(arrived) {
    const bytes = this.#held ? new Uint8Array(this.#held.length + arrived.length) : arrived;
    if (this.#held) bytes.set(this.#held);
    if (this.#held) bytes.set(arrived, this.#held.length);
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
    let ready = bytes.length;
    starts.forEach((at, nth) => {
      if (nth + 1 === starts.length && bytes.length < MAX_HELD_BYTES && this.#needsEnd(video[at])) {
        const { byteOffset } = payloads[places.findIndex((it) => it > at - 3) - 1];
        ready = PACKET_BYTES * Math.floor((byteOffset - bytes.byteOffset) / PACKET_BYTES);
        return;
      }
      const end = nth + 1 < starts.length ? starts[nth + 1] - 3 : places.at(-1);
      const { header, saved } = this.#take(video.subarray(at, end)) ?? {};
      // The unit's end may not have come, so the spare bytes go before its start code.
      if (header) video.set([...Array(saved + 2).fill(0), 1, ...header], at - 3);
    });
    payloads.forEach((it, nth) => it.set(video.subarray(places[nth], places[nth + 1])));
    this.#held = ready < bytes.length ? bytes.slice(ready) : undefined;
    return this.#held ? bytes.slice(0, ready) : bytes;
  }

  /** Whether a unit with this first byte may have to be changed from end to end. */
  #needsEnd(first) {
    const hasCavlc =
      this.#sequences.size > 0 && [...this.#pictures.values()].some((it) => !it.isCabac);
    return this.#start && hasCavlc && isReference(first);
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
      if (type === SEI) return { isRecoveryPoint: recoverAtOnce(unit) };
      if (type === IDR) [this.#start, this.#hasHadIdr] = [undefined, true];
      if (isReference(unit[0]) && this.#start) return this.#takeSlice(unit);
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
      ? { header, saved: slice.length - header.length, isAllHeader: slice.isAllHeader }
      : undefined;
  }
}
