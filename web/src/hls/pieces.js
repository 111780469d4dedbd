// Reads the boxes that an origin makes of an HLS stream. `docs/spec/hls.md` has the format.
// These bytes have already passed the check of the origin's signature.

const HEADER_BYTES = 8;
/** A piece's digest, length, offset and the length of its name. */
const PIECE_HEADER_BYTES = 17;
const MAX_OBJECT_BYTES = 32 << 20;
const MAX_BOX_BYTES = MAX_OBJECT_BYTES + 512;

const text = new TextDecoder();
const viewOf = (bytes) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
const hex = (bytes) => Array.from(bytes, (it) => it.toString(16).padStart(2, "0")).join("");

function join(first, second) {
  const both = new Uint8Array(first.length + second.length);
  both.set(first);
  both.set(second, first.length);
  return both;
}

/** Whether the stream that has these bytes at a keyframe is one of ours. */
export const isHlsStream = (keyframe) => text.decode(keyframe.subarray(4, 8)) === "hlsl";

export class PieceReader {
  #listener;
  /** The start of a box that is not yet whole. It is `undefined` while a keyframe is awaited. */
  #held;

  /** `listener` has `ladder(bandwidths)`, `root(hash)` and `piece({ name, digest, total, offset, bytes })`. */
  constructor(listener) {
    this.#listener = listener;
  }

  /** Takes the next generation. */
  push(generation, isKeyframe) {
    if (isKeyframe) this.#held = new Uint8Array();
    if (!this.#held) return;
    let rest = join(this.#held, generation);
    while (rest.length >= HEADER_BYTES) {
      const length = viewOf(rest).getUint32(0);
      if (length < HEADER_BYTES || length > MAX_BOX_BYTES) return this.skip();
      if (length > rest.length) break;
      const [type, body] = [rest.subarray(4, HEADER_BYTES), rest.subarray(HEADER_BYTES, length)];
      if (text.decode(type) === "hlsl") this.#readLadder(body);
      if (text.decode(type) === "hlsr") this.#listener.root(hex(body));
      if (text.decode(type) === "hlsp") this.#readPiece(body);
      rest = rest.subarray(length);
    }
    this.#held = rest;
  }

  /** The next generation will not follow on from the last. */
  skip() {
    this.#held = undefined;
  }

  #readLadder(body) {
    const read = (_, nth) => viewOf(body).getUint32(4 * nth);
    this.#listener.ladder(Array.from({ length: body.length >> 2 }, read));
  }

  #readPiece(body) {
    const nameEnd = PIECE_HEADER_BYTES + body[PIECE_HEADER_BYTES - 1];
    if (!(nameEnd <= body.length)) return;
    const [total, offset] = [viewOf(body).getUint32(8), viewOf(body).getUint32(12)];
    const bytes = body.subarray(nameEnd);
    if (total > MAX_OBJECT_BYTES || offset + bytes.length > total) return;
    const name = text.decode(body.subarray(PIECE_HEADER_BYTES, nameEnd));
    this.#listener.piece({ name, digest: body.subarray(0, 8).join(), total, offset, bytes });
  }
}
