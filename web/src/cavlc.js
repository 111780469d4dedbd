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
 * @property {boolean} hasPairs Whether it is MBAFF, whose macroblocks come in pairs that may each be two fields.
 * @property {number} first The number of its first macroblock, or pair.
 * @property {number} chroma 0 for none, 1 for 4:2:0 and 2 for 4:2:2.
 * @property {number[]} depths The bits in a sample of luma, and of chroma.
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
/** The type of P macroblock whose quarters all use the first reference picture, and so name none. */
const QUARTERS_OF_FIRST = 4;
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
  const codes = isChromaDc ? CHROMA_DC_TOKENS[size] : TOKENS[Math.floor(Math.log2(expected || 1))];
  let token = codes ? readCode(bits, codes) : bits.fixed(6) + 4;
  // Three ones among one coefficient stand for an empty block.
  if (token === 7) token = 0;
  const count = token >> 2;
  skipLevels(bits, count, token & 3);
  if (count === 0 || count === size) return count;
  let zeros = readCode(
    bits,
    lookUp(isChromaDc ? CHROMA_DC_TOTAL_ZEROS[size] : TOTAL_ZEROS, count - 1),
  );
  for (let nth = 1; nth < count && zeros > 0; nth++)
    zeros -= readCode(bits, RUNS[Math.min(zeros, RUNS.length) - 1]);
  return count;
}

/** Where the walk has got to. The two macroblocks of a pair take two rows, even if they are fields. */
class Place {
  column = 0;
  row = 0;
  /** @type {boolean[][]} Which pairs are two fields, by their row and column. */
  #areFields = [];
  #slice;
  #next;

  /** @param {Slice} slice */
  constructor(slice) {
    this.#slice = slice;
    this.#next = slice.first * (slice.hasPairs ? 2 : 1);
  }

  advance() {
    const [{ hasPairs, width }, nth] = [this.#slice, this.#next++];
    if (nth >= MOST_MACROBLOCKS) throw new RangeError("it is too large");
    const rows = hasPairs ? 2 : 1;
    this.column = Math.floor(nth / rows) % width;
    this.row = rows * Math.floor(nth / rows / width) + (nth % rows);
  }

  /**
   * The first macroblock of a pair that is not skipped says whether both are fields.
   * @param {Bits} bits
   */
  readFieldFlag(bits) {
    (this.#areFields[this.row >> 1] ??= [])[this.column] ??= bits.fixed() === 1;
  }

  /** Of this pair, or of one that many to the `left` or `up`. It makes no difference in one that is all skipped. */
  isField({ left = 0, up = 0 } = {}) {
    return this.#areFields[(this.row >> 1) - up]?.[this.column - left] ?? false;
  }
}

/** The counts of coefficients in the blocks of one colour plane, which choose their neighbours' codes. */
class Plane {
  /** @type {number[][]} By row. Blocks outside the slice have none. */
  #counts = [];

  /**
   * @param {Place} place
   * @param {number} width A macroblock's, in blocks.
   * @param {number} height
   */
  constructor(place, width, height) {
    this.place = place;
    this.width = width;
    this.height = height;
  }

  /**
   * Begins a macroblock, with the same `count` in all its blocks.
   * @param {number} count
   */
  begin(count) {
    for (let block = 0; block < this.width * this.height; block++) {
      const [x, y] = this.#placeOf(block);
      (this.#counts[y] ??= [])[x] = count;
    }
  }

  /** @param {number} block Blocks are numbered in squares of four, which are luma's quarters. */
  #placeOf(block) {
    const [square, across] = [block >> 2, this.width / 2];
    return [
      this.place.column * this.width + 2 * (square % across) + (block & 1),
      this.place.row * this.height + 2 * Math.floor(square / across) + ((block >> 1) & 1),
    ];
  }

  /**
   * The row, in the macroblock to the left, that is beside row `y`. See table 6-4.
   * @param {number} y
   */
  #rowToTheLeft(y) {
    const [isField, inPair] = [this.place.isField(), y % (2 * this.height)];
    if (isField === this.place.isField({ left: 1 })) return y;
    return y - inPair + (isField ? 2 * (inPair % this.height) : inPair >> 1);
  }

  /**
   * Both fields of a pair go on from the pair above.
   * @param {number} y
   */
  #rowAbove(y) {
    if (y % this.height > 0 || !this.place.isField()) return y - 1;
    const isBottom = this.place.row % 2 === 1;
    return y - 1 - (isBottom || this.place.isField({ up: 1 }) ? this.height : 0);
  }

  /** @param {number} block */
  expected(block) {
    const [x, y] = this.#placeOf(block);
    const left = this.#counts[x % this.width > 0 ? y : this.#rowToTheLeft(y)]?.[x - 1];
    const above = this.#counts[this.#rowAbove(y)]?.[x];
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
 * @param {boolean} isField If it is one of a pair's two fields, it can use either field of each frame.
 */
function skipMotion(bits, slice, type, isField) {
  const partitions = readPartitions(bits, slice, type);
  const users = slice.lists.map((_, list) => partitions.filter(([mask]) => mask & (1 << list)));
  const namesPictures = slice.type !== 0 || type !== QUARTERS_OF_FIRST;
  (namesPictures ? slice.lists : []).forEach((length, list) => {
    const pictures = isField ? 2 * length : length;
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
  /** @param {number[]} all */
  const readPattern = (all) =>
    lookUp(slice.chroma ? all : all.filter((it) => it < 16), bits.number());
  let pattern;
  if (intra < 0) {
    const mayBeLarge =
      skipMotion(bits, slice, type, luma.place.isField()) && slice.hasLargeTransform;
    pattern = readPattern(INTER_PATTERNS);
    if (mayBeLarge && pattern & 15) bits.fixed();
  } else {
    const modes = hasLumaDc ? 0 : slice.hasLargeTransform && bits.fixed() ? 4 : 16;
    for (let nth = 0; nth < modes; nth++) if (!bits.fixed()) bits.fixed(3);
    if (slice.chroma) bits.number();
    pattern = hasLumaDc
      ? 16 * (((intra - 1) >> 2) % 3) + (intra > 12 ? 15 : 0)
      : readPattern(INTRA_PATTERNS);
  }
  if (pattern || hasLumaDc) bits.number();
  if (hasLumaDc) skipBlock(bits, 16, luma.expected(0));
  for (const quarter of [0, 1, 2, 3]) {
    if (pattern & (1 << quarter)) luma.skipQuarter(bits, quarter, hasLumaDc ? 15 : 16);
  }
  if (pattern >= 16) chromas.forEach(() => skipBlock(bits, 4 * slice.chroma));
  for (const plane of pattern >= 32 ? chromas : []) {
    for (let square = 0; square < slice.chroma; square++) plane.skipQuarter(bits, square, 15);
  }
}

/**
 * Where the first padding before an uncompressed macroblock begins, if the slice has any. `bits` must be at the
 * first macroblock. It throws a `RangeError` unless the last ends just where the slice does.
 * @param {Bits} bits
 * @param {Slice} slice
 */
export function firstPadding(bits, slice) {
  const [end, place] = [bits.text.lastIndexOf("1"), new Place(slice)];
  const chromas = slice.chroma ? [0, 1].map(() => new Plane(place, 2, 2 * slice.chroma)) : [];
  const planes = [new Plane(place, 4, 4), ...chromas];
  const uncompressedBits = 256 * slice.depths[0] + 128 * slice.chroma * slice.depths[1];
  let padding = Infinity;
  const begin = () => {
    place.advance();
    planes.forEach((plane) => plane.begin(0));
  };
  while (bits.at < end) {
    for (let skipped = slice.lists.length && bits.number(); skipped > 0; skipped--) begin();
    if (bits.at === end) break;
    begin();
    if (slice.hasPairs) place.readFieldFlag(bits);
    const type = bits.number();
    if (type === FIRST_INTRA[slice.type] + UNCOMPRESSED) {
      planes.forEach((plane) => plane.begin(16));
      padding = Math.min(padding, bits.at);
      bits.at = 8 * Math.ceil(bits.at / 8) + uncompressedBits;
    } else skipCompressed(bits, slice, type, planes);
  }
  if (bits.at !== end) throw new RangeError("it is cut short");
  return padding < end ? padding : undefined;
}
