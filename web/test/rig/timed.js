// The clip with all that a broadcast can have besides a picture: captions, two languages and advertising cues.

import { execFileSync } from "node:child_process";
import { FRAMES_PER_S, clipPath, splitFrames } from "./clip.js";

/** Each language is a tone of its own. */
export const TONES_HZ = { eng: 440, fra: 1760 };
/** There is a new caption this often, and a cue. Each holds its number. */
export const PERIOD_FRAMES = 2 * FRAMES_PER_S;
export const BREAK_S = 30;
const [SECONDS, PACKET, MAP_PID, CUE_PID] = [120, 188, 0x1000, 0x1f4];
/** Of the first frame: ffmpeg's muxer adds 1.4 s, and two frames for reordering. */
const FIRST_PTS = 126_000 + 2 * 3600;

const ffmpeg = (options, input) =>
  execFileSync("ffmpeg", `-v error ${options} -`.split(/\s+/), { input, maxBuffer: 1 << 28 });

/** A pop-on caption, which is loaded a pair at a time and shown as the period begins. */
function captionPair(frame) {
  const [period, nth] = [Math.floor(frame / PERIOD_FRAMES), frame % PERIOD_FRAMES];
  const text = Buffer.from(`CAPTION ${period + 1}`.padEnd(10));
  const letters = Array.from({ length: 5 }, (_, at) => [...text.subarray(2 * at, 2 * at + 2)]);
  const [show, load, erase, lastRow] = [0x2f, 0x20, 0x2e, 0x70].map((code) => [0x14, code]);
  return [show, load, erase, lastRow, ...letters][nth] ?? [0, 0];
}

function addCaptions(h264) {
  const withParity = (byte) => byte | (byte.toString(2).replaceAll("0", "").length % 2 ? 0 : 0x80);
  let frame = 0;
  const addSei = (firstSlice) => {
    const pair = String.fromCharCode(...captionPair(frame++).map(withParity));
    return `\0\0\x01\x06\x04\x0e\xb5\0\x31GA94\x03\x41\xff\xfc${pair}\xff\x80${firstSlice}`;
  };
  const text = h264
    .toString("latin1")
    .replace(/\0\0\x01[\x01\x21\x41\x61\x65][\x80-\xff]/g, addSei);
  return Buffer.from(text, "latin1");
}

/** A packet with one section, which lacks its length and checksum. */
function sectionPacket(header, section) {
  const whole = Buffer.concat([section, Buffer.alloc(4)]);
  whole[2] = whole.length - 3;
  let crc = -1;
  for (const byte of whole.subarray(0, -4)) {
    crc ^= byte << 24;
    for (let bit = 0; bit < 8; bit++) crc = (crc << 1) ^ (crc < 0 ? 0x04c11db7 : 0);
  }
  whole.writeInt32BE(crc, whole.length - 4);
  return Buffer.concat([header, Buffer.of(0), whole, Buffer.alloc(PACKET, 0xff)], PACKET);
}

function listCues(map) {
  const entries = map.subarray(17, 4 + map[7]);
  const [registration, stream] = ["f006050443554549", "86e1f4f000"].map((it) =>
    Buffer.from(it, "hex"),
  );
  const section = Buffer.concat([map.subarray(5, 15), registration, entries, stream]);
  return sectionPacket(map.subarray(0, 4), section);
}

/** A `splice_insert` for the start of this period. Its event id is the period's number. */
function cuePacket(period) {
  const section = Buffer.from(
    "fc300000000000000000fff01405" + "000000007fef" + "fe00000000".repeat(2) + "000100000000",
    "hex",
  );
  section.writeUInt32BE(period, 14);
  section.writeUInt32BE(FIRST_PTS + period * PERIOD_FRAMES * 3600, 21);
  section.writeUInt32BE(BREAK_S * 90_000, 26);
  return sectionPacket(
    Buffer.of(0x47, 0x40 | (CUE_PID >> 8), CUE_PID & 0xff, 0x10 | (period % 16)),
    section,
  );
}

/** As frames of MPEG-TS. It is encoded again with B-frames, so that captions come out of order. */
export function loadTimedClip() {
  const plain = ffmpeg(`-i ${clipPath(120)} -t ${SECONDS} -c copy -f h264`);
  const [eng, fra] = Object.values(TONES_HZ).map((hz) => `-f lavfi -i sine=${hz}`);
  const stream = ffmpeg(
    `-r ${FRAMES_PER_S} -f h264 -i - ${eng} ${fra} -map 0 -map 1 -map 2 -t ${SECONDS} -vf crop=iw:180:0:ih-180
    -c:v libx264 -preset superfast -threads 4 -g ${FRAMES_PER_S} -sc_threshold 0 -b:v 500k -c:a aac -pes_payload_size 0
    -metadata:s:a:0 language=eng -metadata:s:a:1 language=fra -f mpegts`,
    addCaptions(plain),
  );
  for (let at = 0; at < stream.length; at += PACKET) {
    const packet = stream.subarray(at, at + PACKET);
    if ((packet.readUInt16BE(1) & 0x1fff) === MAP_PID) listCues(packet).copy(packet);
  }
  // Each cue is sent a second ahead of its time, and twice.
  return splitFrames(stream).map((frame, nth) => {
    const ahead = PERIOD_FRAMES - (nth % PERIOD_FRAMES);
    const isDue = ahead === FRAMES_PER_S || ahead === FRAMES_PER_S - 5;
    return isDue ? Buffer.concat([frame, cuePacket((nth + ahead) / PERIOD_FRAMES)]) : frame;
  });
}
