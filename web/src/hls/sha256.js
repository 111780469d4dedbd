// SHA-256 (FIPS 180-4). The browser's own is asynchronous, and is missing from pages that came by HTTP.

/** @type {number[]} */
const PRIMES = [];
for (let n = 2; PRIMES.length < 64; n++) if (PRIMES.every((prime) => n % prime)) PRIMES.push(n);

/** @param {number} root */
const fraction = (root) => ((root % 1) * 2 ** 32) | 0;
const FIRST_STATE = PRIMES.slice(0, 8).map(Math.sqrt).map(fraction);
const ROUND_CONSTANTS = PRIMES.map(Math.cbrt).map(fraction);

/** @type {(word: number, ...turns: number[]) => number} */
const mix = (word, ...turns) =>
  turns.reduce((sum, by) => sum ^ ((word >>> by) | (word << (32 - by))), 0);

/**
 * @param {string} text
 * @returns {string} The hash of its UTF-8, in hexadecimal.
 */
export function sha256(text) {
  const bytes = new TextEncoder().encode(text);
  const padded = new Uint8Array(Math.ceil((bytes.length + 9) / 64) * 64);
  const view = new DataView(padded.buffer);
  padded.set([...bytes, 0x80]);
  view.setUint32(padded.length - 4, bytes.length * 8);
  const [state, words] = [Uint32Array.from(FIRST_STATE), new Uint32Array(64)];
  for (let block = 0; block < padded.length; block += 64) {
    let [a, b, c, d, e, f, g, h] = state;
    for (let t = 0; t < 64; t++) {
      const [x, y] = [words[t - 15], words[t - 2]];
      const spread = (mix(x, 7, 18) ^ (x >>> 3)) + (mix(y, 17, 19) ^ (y >>> 10));
      words[t] = t < 16 ? view.getUint32(block + 4 * t) : words[t - 16] + words[t - 7] + spread;
      const first = h + mix(e, 6, 11, 25) + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[t] + words[t];
      const second = mix(a, 2, 13, 22) + ((a & b) ^ (a & c) ^ (b & c));
      [a, b, c, d, e, f, g, h] = [(first + second) | 0, a, b, c, (d + first) | 0, e, f, g];
    }
    [a, b, c, d, e, f, g, h].forEach((word, nth) => (state[nth] += word));
  }
  return Array.from(state, (word) => word.toString(16).padStart(8, "0")).join("");
}
