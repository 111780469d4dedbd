// Finds boxes in fragmented MP4, and the parts of an encrypted chunk that are in the clear.

export const numberIn = (bytes, at, length) =>
  bytes.subarray(at, at + length).reduce((sum, it) => 256 * sum + it, 0);

/** Lowers the number in `field` by so much. */
export function subtract(field, amount) {
  let value = numberIn(field, 0, field.length) - amount;
  for (let at = field.length - 1; at >= 0; at--, value = Math.floor(value / 256)) field[at] = value;
}

/** The contents of the boxes that are named by this path. */
export function* boxesAt(bytes, [name, ...rest]) {
  for (let at = 0, length; (length = numberIn(bytes, at, 4)) >= 8; at += length) {
    if (String.fromCharCode(...bytes.subarray(at + 4, at + 8)) !== name) continue;
    const contents = bytes.subarray(at + 8, at + length);
    yield* rest.length > 0 ? boxesAt(contents, rest) : [contents];
  }
}

/**
 * Each subsample in a `senc` box: the number of its `sample`, the field with its length in the `clear`,
 * and the length that is `hidden` after that. Only one length of initialisation vector fills the box.
 */
export function subsamplesIn(senc) {
  const HAS_SUBSAMPLES = 2;
  for (const vectorBytes of senc?.[3] & HAS_SUBSAMPLES ? [0, 8, 16] : []) {
    const [found, samples] = [[], numberIn(senc, 4, 4)];
    let [at, sample] = [8, 0];
    for (; sample < samples && at < senc.length; sample++) {
      const end = at + vectorBytes + 2 + 6 * numberIn(senc, at + vectorBytes, 2);
      for (at += vectorBytes + 2; at < end && at <= senc.length; at += 6)
        found.push({ sample, clear: senc.subarray(at, at + 2), hidden: numberIn(senc, at + 2, 4) });
    }
    if (sample === samples && at === senc.length) return found;
  }
  return [];
}

const bytesFor = (flags, fields) => 4 * fields.filter((it) => flags & it).length;
const field = (box, at) => box.subarray(at, at + 4);

/** The field with each sample's duration in a `trun`, if it has those. */
export function durationFields(run) {
  const [first, step] = [8 + bytesFor(run[3], [1, 4]), bytesFor(run[2], [1, 2, 4, 8])];
  const length = run[2] & 1 ? (run.length - first) / step : 0;
  return Array.from({ length }, (_, sample) => field(run, first + sample * step));
}

/** The field of a `traf` with one run that has the size of this `sample` and of no other, if there is one. */
export function sizeField(track, sample) {
  const [[header], [run]] = [boxesAt(track, ["tfhd"]), boxesAt(track, ["trun"])];
  // Each flag stands for a field of four bytes. The sizes' are 2 in a run, and 16 in the header.
  if (run[2] & 2) {
    const first = 8 + bytesFor(run[3], [1, 4]) + bytesFor(run[2], [1]);
    return field(run, first + sample * bytesFor(run[2], [1, 2, 4, 8]));
  }
  const isOwn = header[3] & 16 && numberIn(run, 4, 4) === 1;
  return isOwn ? field(header, 8 + bytesFor(header[3], [2, 8])) : undefined;
}

/** A copy of a chunk, in which the first sample of this encrypted `track` begins with `prefix`, in the clear. */
export function prefixFirstSample(bytes, track, prefix) {
  const [[run], [data]] = [boxesAt(track, ["trun"]), boxesAt(bytes, ["mdat"])];
  const [{ clear }] = subsamplesIn(...boxesAt(track, ["senc"]));
  const [start, size] = [numberIn(run, 8, 4), sizeField(track, 0)];
  if (!size || !data || numberIn(clear, 0, 2) + prefix.length > 0xffff) return bytes;
  const dataAt = data.byteOffset - bytes.byteOffset;
  const offsets = [...boxesAt(bytes, ["moof", "traf", "trun"])].filter((it) => it[3] & 1);
  const later = offsets.map((it) => it.subarray(8, 12)).filter((it) => numberIn(it, 0, 4) > start);
  for (const field of [clear, size, bytes.subarray(dataAt - 8, dataAt - 4), ...later])
    subtract(field, -prefix.length);
  const longer = new Uint8Array(bytes.length + prefix.length);
  longer.set(bytes.subarray(0, start));
  longer.set(prefix, start);
  longer.set(bytes.subarray(start), start + prefix.length);
  return longer;
}
