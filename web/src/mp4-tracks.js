// Parts the picture from the sound, so that each can have a source buffer. See journal 629.
//
// A buffer that is given a new declaration drops its picture up to the next keyframe. So only sound
// that has a buffer to itself can change its layout between keyframes.

import { isChromium } from "./engine.js";
import { boxesAt, durationFields, numberIn, subtract } from "./mp4-boxes.js";

/** The `ftyp` of the origin's own packager. An encoder's CMAF may be laid out in ways that cannot be parted. */
const OUR_BRANDS = "iso6\0\0\0\0iso6mp41";
const VIDEO_TRACK = 1;
/** The boxes that belong to one track: their path, the box in them that has its id, and where in that. */
const TRACK_BOXES = [
  [["moov", "trak"], "tkhd", 12],
  [["moov", "mvex", "trex"], undefined, 4],
  [["moof", "traf"], "tfhd", 4],
];
const FREE = new TextEncoder().encode("free");
const AAC_FRAME_SAMPLES = 1024;
/** The origin fills any shorter gap in the sound with silence. This is a second at the lowest rate. */
const LEAST_GAP_SAMPLES = 7350;

/** A copy of a segment with only its picture or only its sound, if it has that. */
function pick(segment, isVideo) {
  const copy = new Uint8Array(segment);
  let hasAny = false;
  for (const [path, header, at] of TRACK_BOXES) {
    for (const body of [...boxesAt(copy, path)]) {
      const [fields = body] = header ? boxesAt(body, [header]) : [];
      if ((numberIn(fields, at, 4) === VIDEO_TRACK) === isVideo) hasAny = true;
      else copy.set(FREE, body.byteOffset - 4);
    }
  }
  return hasAny ? copy : undefined;
}

/**
 * A gap within a `chunk` of sound is written as one very long frame. Chromium would play straight on,
 * with the sound early for good. So it is made a hole in the buffer, which `Holes` crosses.
 * Firefox keeps in step by itself, and would not show the hole.
 */
function openGaps(chunk) {
  const runs = chunk && isChromium() ? [...boxesAt(chunk, ["moof", "traf", "trun"])] : [];
  for (const duration of runs.flatMap(durationFields)) {
    const gap = numberIn(duration, 0, 4) - AAC_FRAME_SAMPLES;
    if (gap >= LEAST_GAP_SAMPLES) subtract(duration, gap);
  }
  return chunk;
}

/** The AudioSpecificConfig follows its length, which is at this place in the origin's `stsd`. */
const configIn = (descriptions) => descriptions.subarray(78, 78 + descriptions[77]);
const STSD = ["moov", "trak", "mdia", "minf", "stbl", "stsd"];

/** Chromium refuses a layout that has no number. It is told of a usual one, and heeds the one in each frame. */
function numberLayout(segment) {
  for (const descriptions of segment && isChromium() ? boxesAt(segment, STSD) : []) {
    const config = configIn(descriptions);
    if (!(config[1] & 0x78)) config[1] |= Math.min(descriptions[33], 7) << 3;
  }
  return segment;
}

/** For each source buffer that a stream needs: its `type`, and how to `pick` its share of a segment. */
export function lanesFor({ bytes, type }) {
  const [brands = []] = boxesAt(bytes, ["ftyp"]);
  const [, video, audio] = /"(avc1[\w.]*),(mp4a[\w.]*)"/.exec(type) ?? [];
  if (!audio || new TextDecoder().decode(new Uint8Array(brands)) !== OUR_BRANDS)
    return [{ type, pick: (segment) => segment }];
  return [
    { type: `video/mp4; codecs="${video}"`, pick: (segment) => pick(segment, true) },
    {
      type: `audio/mp4; codecs="${audio}"`,
      pick: (segment) => numberLayout(openGaps(pick(segment, false))),
    },
  ];
}

const SAMPLE_RATES = [
  96e3, 88200, 64e3, 48e3, 44100, 32e3, 24e3, 22050, 16e3, 12e3, 11025, 8e3, 7350,
];
const words = (...all) => all.flatMap((it) => [it >>> 24, it >>> 16, it >>> 8, it]);
const box = (name, body) => [...words(body.length + 8), ...new TextEncoder().encode(name), ...body];

/** Whether it is one frame of sound with its own header. No box is that long. */
export const isAdts = (bytes) => bytes[0] === 0xff;

/** Wraps an ADTS frame as a `chunk`, with the `init` that it needs in place of the `usual` one for the sound. */
export function wrapAdts(frame, usual) {
  const [rateIndex, channels] = [
    (frame[2] >> 2) & 15,
    ((frame[2] & 1) << 2) | (frame[3] >> 6) || 2,
  ];
  const [init, rate] = [usual.slice(), SAMPLE_RATES[rateIndex]];
  const find = (...path) => [...boxesAt(init, ["moov", "trak", ...path])][0];
  const descriptions = find("mdia", "minf", "stbl", "stsd");
  find("mdia", "mdhd").set(words(rate), 12);
  descriptions.set(words((channels << 16) | 16, 0, rate < 65536 ? rate << 16 : 0), 32);
  const config = configIn(descriptions).fill(0);
  config.set([(((frame[2] >> 6) + 1) << 3) | (rateIndex >> 1), (rateIndex << 7) | (channels << 3)]);

  const [data, id] = [frame.subarray(7), numberIn(find("tkhd"), 12, 4)];
  // The flags say that offsets count from the `moof`, and that the run has an offset and sizes.
  const moof = (offset) => {
    const run = box("trun", words(0x201, 1, offset, data.length));
    const track = [...box("tfhd", words(0x20000, id)), ...box("tfdt", words(0, 0)), ...run];
    return box("moof", [...box("mfhd", words(0, 0)), ...box("traf", track)]);
  };
  return { init, chunk: Uint8Array.from([...moof(moof(0).length + 8), ...box("mdat", data)]) };
}
