// Reads H.264's headers, as far as the end of a slice's. See sections 7.3.2 and 7.3.3 of the standard.

import { firstPadding } from "./cavlc.js";

/** No header that matters here is longer. */
const MAX_BYTES = 512;
const PROFILES_WITHOUT_CHROMA_FORMAT = [66, 77, 88];
const [P, B] = [0, 1];
const [FORGET_SHORT_TERM, END_OF_REORDERING] = [1, 3];

/** The start of a NAL unit as a string of bits. It throws a `RangeError` at the end. */
class Bits {
  text = "";
  at = 8;

  constructor(unit, length = MAX_BYTES) {
    unit.subarray(0, length).forEach((byte, nth) => {
      const isEscape = byte === 3 && unit[nth - 1] === 0 && unit[nth - 2] === 0;
      if (!isEscape) this.text += byte.toString(2).padStart(8, "0");
    });
  }

  fixed(count = 1) {
    if (count < 0 || this.at + count > this.text.length) throw new RangeError("it is cut short");
    return parseInt(`0${this.text.slice(this.at, (this.at += count))}`, 2);
  }

  /** An Exp-Golomb code. */
  number() {
    return this.fixed(2 * (this.text.indexOf("1", this.at) - this.at) + 1) - 1;
  }

  skipNumbers(count) {
    for (let nth = 0; nth < count; nth++) this.number();
  }
}

const coded = (number) => {
  const bits = (number + 1).toString(2);
  return bits.padStart(2 * bits.length - 1, "0");
};

/** Whole bytes, escaped as in a NAL unit. */
function bytesOf(text) {
  const bytes = [];
  for (const byte of text.match(/.{8}/g).map((it) => parseInt(it, 2))) {
    if (byte <= 3 && bytes.at(-1) === 0 && bytes.at(-2) === 0) bytes.push(3);
    bytes.push(byte);
  }
  return bytes;
}

function skipScalingList(bits, length) {
  for (let [nth, scale] = [0, 8]; nth < length && scale !== 0; nth++) {
    const code = bits.number();
    scale = (scale + (code % 2 ? (code + 1) / 2 : -code / 2)) & 255;
  }
}

/** A sequence parameter set. */
export function readSequence(unit) {
  const bits = new Bits(unit);
  const profile = bits.fixed(24) >> 16;
  const sequence = { id: bits.number(), chroma: 1, depths: [8, 8] };
  if (!PROFILES_WITHOUT_CHROMA_FORMAT.includes(profile)) {
    sequence.chroma = bits.number();
    if (sequence.chroma === 3) throw new RangeError("4:4:4 is not read");
    sequence.depths = [8 + bits.number(), 8 + bits.number()];
    const lists = bits.fixed(2) & 1 ? 8 : 0;
    for (let nth = 0; nth < lists; nth++)
      if (bits.fixed()) skipScalingList(bits, nth < 6 ? 16 : 64);
  }
  sequence.frameNumberBits = bits.number() + 4;
  const orderType = bits.number();
  if (orderType === 0) sequence.orderBits = bits.number() + 4;
  if (orderType === 1) {
    sequence.hasOrderDeltas = !bits.fixed();
    bits.skipNumbers(2);
    bits.skipNumbers(bits.number());
  }
  bits.number();
  bits.fixed();
  const [width] = [bits.number() + 1, bits.number()];
  const mayBeField = !bits.fixed();
  const mixesFields = mayBeField && bits.fixed() === 1;
  return { ...sequence, width, mayBeField, mixesFields, hasLargeDirectBlocks: bits.fixed() === 1 };
}

/** A picture parameter set. */
export function readPicture(unit) {
  const bits = new Bits(unit);
  const [id, sequenceId] = [bits.number(), bits.number()];
  const [isCabac, hasBottomOrder] = [bits.fixed(), bits.fixed()];
  if (bits.number() > 0) throw new RangeError("slice groups are not read");
  const references = [bits.number() + 1, bits.number() + 1];
  const hasWeights = { [P]: bits.fixed() === 1, [B]: bits.fixed(2) === 1 };
  bits.skipNumbers(3);
  const [hasDeblocking, , isRedundant] = [bits.fixed(), bits.fixed(), bits.fixed()];
  const slices = { isCabac, hasBottomOrder, references, hasWeights, hasDeblocking, isRedundant };
  const hasLargeTransform = bits.at < bits.text.lastIndexOf("1") && bits.fixed() === 1;
  return { id, sequenceId, hasLargeTransform, ...slices };
}

/** Skips what a slice of this `type` says of the pictures that it is predicted from. Returns its lists' lengths. */
function skipPrediction(bits, type, picture, sequence) {
  if (type === B) bits.fixed();
  let lists = picture.references.slice(0, { [P]: 1, [B]: 2 }[type] ?? 0);
  if (lists.length > 0 && bits.fixed()) lists = lists.map(() => bits.number() + 1);
  for (const _ of lists)
    if (bits.fixed()) while (bits.number() !== END_OF_REORDERING) bits.number();
  if (!picture.hasWeights[type]) return lists;
  bits.skipNumbers(sequence.chroma ? 2 : 1);
  for (let nth = 0; nth < lists[0] + (lists[1] ?? 0); nth++) {
    if (bits.fixed()) bits.skipNumbers(2);
    if (sequence.chroma && bits.fixed()) bits.skipNumbers(4);
  }
  return lists;
}

/** The slice in CAVLC that is `unit`, with `start` in place of its first `replaced` bits. */
function movedSlice(unit, start, replaced, slice) {
  const bits = Object.assign(new Bits(unit, unit.length), { at: slice.headerBits });
  const end = bits.text.lastIndexOf("1") + 1;
  const padding = firstPadding(bits, slice) ?? end;
  const moved = start + bits.text.slice(replaced, padding);
  const aligned = (length) => 8 * Math.ceil(length / 8);
  return bytesOf(
    moved.padEnd(aligned(moved.length), "0") + bits.text.slice(aligned(padding), aligned(end)),
  );
}

/**
 * A slice of a reference picture that is not an IDR picture, given the parameter sets by their ids.
 * It has a `frameNumber` below `period`, and `isField`. If it can be rewritten, `forgets` is how many
 * pictures back each one is that it has the decoder forget, `length` is that of its header in bytes,
 * and `headerWith(forgets)` makes another. With CAVLC the coded picture follows with no padding and must
 * move too, so the slice `isAllHeader`.
 */
export function readSlice(unit, sequences, pictures) {
  const bits = new Bits(unit);
  const [first, type, picture] = [bits.number(), bits.number() % 5, pictures.get(bits.number())];
  const sequence = sequences.get(picture?.sequenceId);
  if (!sequence || type > 2) throw new RangeError("it is of an unknown kind");
  const frameNumber = bits.fixed(sequence.frameNumberBits);
  const isField = sequence.mayBeField && bits.fixed() === 1;
  const slice = { frameNumber, period: 2 ** sequence.frameNumberBits, isField };
  bits.fixed((isField ? 1 : 0) + (sequence.orderBits ?? 0));
  const bottom = picture.hasBottomOrder && !isField ? 1 : 0;
  bits.skipNumbers(sequence.hasOrderDeltas ? 1 + bottom : sequence.orderBits ? bottom : 0);
  bits.skipNumbers(picture.isRedundant);
  const lists = skipPrediction(bits, type, picture, sequence);

  const [before, forgets] = [bits.text.slice(0, bits.at), []];
  if (!bits.fixed()) return slice;
  for (let command; (command = bits.number()) !== 0;) {
    if (command !== FORGET_SHORT_TERM) return slice;
    forgets.push(bits.number() + 1);
  }
  const commandsEnd = bits.at;
  const startWith = (kept) => {
    const commands = kept.map((it) => coded(FORGET_SHORT_TERM) + coded(it - 1)).join("");
    return before + (commands ? `1${commands}${coded(0)}` : 0);
  };
  bits.skipNumbers(picture.isCabac && lists.length > 0 ? 2 : 1);
  if (picture.hasDeblocking && bits.number() !== 1) bits.skipNumbers(2);
  if (!picture.isCabac) {
    const hasPairs = sequence.mixesFields && !isField;
    const layout = { ...sequence, ...picture, type, first, lists, hasPairs, headerBits: bits.at };
    const headerWith = (kept) => movedSlice(unit, startWith(kept), commandsEnd, layout);
    return { ...slice, forgets, length: unit.length, headerWith, isAllHeader: true };
  }
  const after = bits.text.slice(commandsEnd, bits.at);
  const headerWith = (kept) => bytesOf(`${startWith(kept)}${after}1111111`);
  return { ...slice, forgets, length: headerWith(forgets).length, headerWith };
}
