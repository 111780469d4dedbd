// Walks the macroblocks of an H.264 slice in CAVLC, to find the first that is not compressed. Such a one is
// aligned to a byte, so a slice that moves needs new padding there. See sections 7.3.4 and 7.3.5, and journal 1045.

import {
  CHROMA_DC_TOKENS,
  CHROMA_DC_TOTAL_ZEROS,
  RUNS,
  TOKENS,
  TOTAL_ZEROS,
} from "./cavlc-codes.js";

/**
 * @typedef {object} Bits
 * @property {string} text
 * @property {number} at
 * @property {(count?: number) => number} fixed
 * @property {() => number} number
 * @property {(count: number) => void} skipNumbers
 *
 * @typedef {object} Slice
 * @property {number} type 0 for P, 1 for B and 2 for I.
 * @property {number} first The number of its first macroblock.
 * @property {number} width In macroblocks.
 * @property {number[]} lists How many pictures each of its reference lists has.
 * @property {boolean} hasLargeTransform
 * @property {boolean} hasLargeDirectBlocks
 *
 * @typedef {[number, number]} Partition A mask of the lists that it is predicted from, and its vectors for each.
 */

/** By the type of slice, the first type of macroblock that is not predicted from another picture. */
const FIRST_INTRA = [5, 23, 0];
const [SMALL_INTRA, UNCOMPRESSED] = [0, 25];
const UNCOMPRESSED_BITS = 8 * 384;
/** No level of the standard allows a larger picture. */
const MOST_MACROBLOCKS = 139_264;
/** The masks of a B macroblock's two halves, for each pair of types from 4. */
const B_HALVES = [
  [1, 1],
  [2, 2],
  [1, 2],
  [2, 1],
  [1, 3],
  [2, 3],
  [3, 1],
  [3, 2],
  [3, 3],
];
/** @type {Partition[][]} By the type of slice, and then of quarter. */
const QUARTERS = [
  [1, 2, 2, 4].map((vectors) => [1, vectors]),
  [0, 1, 2, 3, 1, 1, 2, 2, 3, 3, 1, 2, 3].map((mask, type) => [
    mask,
    type < 4 ? 1 : type < 10 ? 2 : 4,
  ]),
];
/** Which blocks are coded: one bit for each quarter of luma, and above those how much of chroma. */
const INTRA_PATTERNS = [
  47, 31, 15, 0, 23, 27, 29, 30, 7, 11, 13, 14, 39, 43, 45, 46, 16, 3, 5, 10, 12, 19, 21, 26, 28,
  35, 37, 42, 44, 1, 2, 4, 8, 17, 18, 20, 24, 6, 9, 22, 25, 32, 33, 34, 36, 40, 38, 41,
];
const INTER_PATTERNS = [
  0, 16, 1, 2, 4, 8, 32, 3, 5, 10, 12, 15, 47, 7, 11, 13, 14, 6, 9, 31, 35, 37, 42, 44, 33, 34, 36,
  40, 39, 43, 45, 46, 17, 18, 20, 24, 19, 21, 26, 28, 23, 27, 29, 30, 22, 25, 38, 41,
];

/**
 * @template T
 * @param {T[]} table
 * @param {number} index
 */
function lookUp(table, index) {
  if (!(index in table)) throw new RangeError("it is not CAVLC");
  return table[index];
}

/**
 * @param {Bits} bits
 * @param {number[]} codes
 */
function readCode(bits, codes) {
  let code = 1;
  do code = 2 * code + bits.fixed();
  while (code < 1 << 16 && !codes.includes(code));
  if (!codes.includes(code)) throw new RangeError("it is not CAVLC");
  return codes.indexOf(code);
}

/**
 * @param {Bits} bits
 * @param {number} count
 * @param {number} ones How many of the coefficients are only a sign.
 */
function skipLevels(bits, count, ones) {
  bits.fixed(ones);
  for (let nth = ones, suffixBits = count > 10 && ones < 3 ? 1 : 0; nth < count; nth++) {
    let prefix = 0;
    while (!bits.fixed()) prefix++;
    const suffix = bits.fixed(prefix > 14 ? prefix - 3 : suffixBits || (prefix === 14 ? 4 : 0));
    // The largest levels have more added to them, but are past every threshold without it.
    const level = 1 + (((prefix << suffixBits) + suffix) >> 1) + Number(nth === ones && ones < 3);
    suffixBits ||= 1;
    if (level > 3 << (suffixBits - 1) && suffixBits < 6) suffixBits++;
  }
}

/**
 * Returns how many of the block's coefficients are not zero.
 * @param {Bits} bits
 * @param {number} size
 * @param {number} [expected] That count in its neighbours. Chroma's DC blocks have none.
 */
function skipBlock(bits, size, expected) {
  const isChromaDc = expected === undefined;
  const codes = isChromaDc ? CHROMA_DC_TOKENS : TOKENS[Math.floor(Math.log2(expected || 1))];
  let token = codes ? readCode(bits, codes) : bits.fixed(6) + 4;
  // Three ones among one coefficient stand for an empty block.
  if (token === 7) token = 0;
  const count = token >> 2;
  skipLevels(bits, count, token & 3);
  if (count === 0 || count === size) return count;
  let zeros = readCode(bits, lookUp(isChromaDc ? CHROMA_DC_TOTAL_ZEROS : TOTAL_ZEROS, count - 1));
  for (let nth = 1; nth < count && zeros > 0; nth++)
    zeros -= readCode(bits, RUNS[Math.min(zeros, RUNS.length) - 1]);
  return count;
}

/** The counts of coefficients in the blocks of one colour plane, which choose their neighbours' codes. */
class Plane {
  /** @type {number[][]} By row. Blocks outside the slice have none. */
  #counts = [];
  #left = 0;
  #top = 0;

  /** @param {number} side The blocks along a macroblock's side. */
  constructor(side) {
    this.side = side;
  }

  /**
   * Begins the macroblock at this place, with the same `count` in all its blocks.
   * @param {number} column
   * @param {number} row
   * @param {number} count
   */
  begin(column, row, count) {
    [this.#left, this.#top] = [column * this.side, row * this.side];
    for (let y = this.#top; y < this.#top + this.side; y++) {
      for (let x = this.#left; x < this.#left + this.side; x++) (this.#counts[y] ??= [])[x] = count;
    }
  }

  /** @param {number} block Blocks are numbered quarter by quarter. */
  #placeOf(block) {
    return [
      this.#left + (block & 1) + ((block >> 1) & 2),
      this.#top + ((block >> 1) & 1) + ((block >> 2) & 2),
    ];
  }

  /** @param {number} block */
  expected(block) {
    const [x, y] = this.#placeOf(block);
    const [left, above] = [this.#counts[y][x - 1], this.#counts[y - 1]?.[x]];
    return ((left ?? above ?? 0) + (above ?? left ?? 0) + 1) >> 1;
  }

  /**
   * @param {Bits} bits
   * @param {number} quarter
   * @param {number} size
   */
  skipQuarter(bits, quarter, size) {
    for (let block = 4 * quarter; block < 4 * quarter + 4; block++) {
      const [x, y] = this.#placeOf(block);
      this.#counts[y][x] = skipBlock(bits, size, this.expected(block));
    }
  }
}

/**
 * @param {Bits} bits
 * @param {Slice} slice
 * @param {number} type
 * @returns {Partition[]}
 */
function readPartitions(bits, slice, type) {
  const isP = slice.type === 0;
  if (type >= (isP ? 3 : 22))
    return [0, 1, 2, 3].map(() => lookUp(QUARTERS[slice.type], bits.number()));
  const ofP = type === 0 ? [1] : [1, 1];
  return (isP ? ofP : type < 4 ? [type] : B_HALVES[(type - 4) >> 1]).map((mask) => [mask, 1]);
}

/**
 * Returns whether no block is under 8 pixels wide or high.
 * @param {Bits} bits
 * @param {Slice} slice
 * @param {number} type
 */
function skipMotion(bits, slice, type) {
  const partitions = readPartitions(bits, slice, type);
  const users = slice.lists.map((_, list) => partitions.filter(([mask]) => mask & (1 << list)));
  slice.lists.forEach((pictures, list) => {
    if (pictures === 2) bits.fixed(users[list].length);
    if (pictures > 2) bits.skipNumbers(users[list].length);
  });
  for (const [, vectors] of users.flat()) bits.skipNumbers(2 * vectors);
  return partitions.every(([mask, vectors]) => (mask ? vectors === 1 : slice.hasLargeDirectBlocks));
}

/**
 * @param {Bits} bits
 * @param {Slice} slice
 * @param {number} type
 * @param {Plane[]} planes
 */
function skipCompressed(bits, slice, type, [luma, ...chromas]) {
  const intra = type - FIRST_INTRA[slice.type];
  const hasLumaDc = intra > SMALL_INTRA;
  let pattern;
  if (intra < 0) {
    const mayBeLarge = skipMotion(bits, slice, type) && slice.hasLargeTransform;
    pattern = lookUp(INTER_PATTERNS, bits.number());
    if (mayBeLarge && pattern & 15) bits.fixed();
  } else {
    const modes = hasLumaDc ? 0 : slice.hasLargeTransform && bits.fixed() ? 4 : 16;
    for (let nth = 0; nth < modes; nth++) if (!bits.fixed()) bits.fixed(3);
    bits.number();
    pattern = hasLumaDc
      ? 16 * (((intra - 1) >> 2) % 3) + (intra > 12 ? 15 : 0)
      : lookUp(INTRA_PATTERNS, bits.number());
  }
  if (pattern || hasLumaDc) bits.number();
  if (hasLumaDc) skipBlock(bits, 16, luma.expected(0));
  for (const quarter of [0, 1, 2, 3]) {
    if (pattern & (1 << quarter)) luma.skipQuarter(bits, quarter, hasLumaDc ? 15 : 16);
  }
  if (pattern >= 16) chromas.forEach(() => skipBlock(bits, 4));
  if (pattern >= 32) chromas.forEach((plane) => plane.skipQuarter(bits, 0, 15));
}

/**
 * Where the first padding before an uncompressed macroblock begins, if the slice has any. `bits` must be at the
 * first macroblock, of 4:2:0 video in 8 bits. It throws a `RangeError` unless the last ends just where the slice does.
 * @param {Bits} bits
 * @param {Slice} slice
 */
export function firstPadding(bits, slice) {
  const [end, planes] = [bits.text.lastIndexOf("1"), [4, 2, 2].map((side) => new Plane(side))];
  let [next, padding] = [slice.first, Infinity];
  /** @param {number} count */
  const begin = (count) => {
    planes.forEach((plane) =>
      plane.begin(next % slice.width, Math.floor(next / slice.width), count),
    );
    if (++next > MOST_MACROBLOCKS) throw new RangeError("it is too large");
  };
  while (bits.at < end) {
    for (let skipped = slice.lists.length && bits.number(); skipped > 0; skipped--) begin(0);
    if (bits.at === end) break;
    const type = bits.number();
    const isUncompressed = type === FIRST_INTRA[slice.type] + UNCOMPRESSED;
    begin(isUncompressed ? 16 : 0);
    if (isUncompressed) {
      padding = Math.min(padding, bits.at);
      bits.at = 8 * Math.ceil(bits.at / 8) + UNCOMPRESSED_BITS;
    } else skipCompressed(bits, slice, type, planes);
  }
  if (bits.at !== end) throw new RangeError("it is cut short");
  return padding < end ? padding : undefined;
}
