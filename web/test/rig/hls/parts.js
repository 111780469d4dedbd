// A low-latency packager: `node parts.js FOLDER PART_SECONDS SEGMENTS`, with the rig's clip on standard input.
// ffmpeg cuts the parts. This writes them to FOLDER, and serves their playlist on port 8081, holding
// a request until the part that it asks for is there. Neither ffmpeg nor Shaka Packager lists parts.

import { spawn } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";

const [FOLDER, PART_S] = [process.argv[2], Number(process.argv[3])];
const SEGMENT_S = 4;
const PARTS_PER_SEGMENT = Math.round(SEGMENT_S / PART_S);
const PARTS_PER_KEYFRAME = Math.round(2 / PART_S);
/** How many whole segments are listed, and how many of those have their parts listed too. */
const [LISTED, WITH_PARTS] = [Number(process.argv[4]), 3];

const grown = new EventEmitter().setMaxListeners(0);
let [partCount, segment] = [0, []];

function addPart(bytes) {
  const sequence = Math.floor(partCount / PARTS_PER_SEGMENT);
  writeFileSync(`${FOLDER}/${sequence}.${segment.length}.m4s`, bytes);
  if (segment.push(bytes) === PARTS_PER_SEGMENT) {
    writeFileSync(`${FOLDER}/${sequence}.m4s`, Buffer.concat(segment.splice(0)));
  }
  partCount++;
  grown.emit("part");
}

function playlist() {
  const open = Math.floor(partCount / PARTS_PER_SEGMENT);
  const first = Math.max(open - LISTED, 0);
  const lines = [
    "#EXTM3U\n#EXT-X-VERSION:6",
    `#EXT-X-TARGETDURATION:${SEGMENT_S}\n#EXT-X-PART-INF:PART-TARGET=${PART_S}`,
    `#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=${(3 * PART_S).toFixed(2)}`,
    `#EXT-X-MEDIA-SEQUENCE:${first}`,
    '#EXT-X-MAP:URI="init.mp4"',
  ];
  for (let nth = first * PARTS_PER_SEGMENT; nth < partCount; nth++) {
    const [sequence, part] = [Math.floor(nth / PARTS_PER_SEGMENT), nth % PARTS_PER_SEGMENT];
    const independent = nth % PARTS_PER_KEYFRAME === 0 ? ",INDEPENDENT=YES" : "";
    if (sequence >= open - WITH_PARTS) {
      lines.push(`#EXT-X-PART:DURATION=${PART_S},URI="${sequence}.${part}.m4s"${independent}`);
    }
    if (part === PARTS_PER_SEGMENT - 1) lines.push(`#EXTINF:${SEGMENT_S},\n${sequence}.m4s`);
  }
  // Without a line after a finished segment, hls.js takes it for the next one too. See journal 208.
  lines.push(`#EXT-X-PRELOAD-HINT:TYPE=PART,URI="${open}.${partCount % PARTS_PER_SEGMENT}.m4s"`);
  return `${lines.join("\n")}\n`;
}

createServer(async (request, response) => {
  const query = new URL(request.url, "http://localhost").searchParams;
  const part = Math.min(query.get("_HLS_part") ?? Infinity, PARTS_PER_SEGMENT);
  const wanted = query.has("_HLS_msn") ? query.get("_HLS_msn") * PARTS_PER_SEGMENT + part : 0;
  while (partCount <= wanted) await once(grown, "part");
  response.end(playlist());
}).listen(8081);

const command = `-loglevel error -analyzeduration 200k -f mpegts -i - -c copy -bsf:a aac_adtstoasc -f mp4
  -movflags delay_moov+default_base_moof+frag_keyframe -frag_duration ${PART_S * 1e6}
  -min_frag_duration ${(PART_S - 0.02) * 1e6} -flush_packets 1 -`;
const ffmpeg = spawn("ffmpeg", command.split(/\s+/), { stdio: ["inherit", "pipe", "inherit"] });
let [unread, boxes] = [Buffer.alloc(0), []];
for await (const bytes of ffmpeg.stdout) {
  unread = Buffer.concat([unread, bytes]);
  while (unread.length >= 8 && unread.length >= unread.readUInt32BE()) {
    const [length, type] = [unread.readUInt32BE(), unread.toString("latin1", 4, 8)];
    boxes.push(unread.subarray(0, length));
    unread = unread.subarray(length);
    if (type === "mdat") addPart(Buffer.concat(boxes.splice(0)));
    if (type !== "moov") continue;
    writeFileSync(`${FOLDER}/init.mp4`, Buffer.concat(boxes.splice(0)));
    const variant = '#EXT-X-STREAM-INF:BANDWIDTH=2200000,CODECS="avc1.64001f,mp4a.40.2"';
    writeFileSync(`${FOLDER}/master.m3u8`, `#EXTM3U\n${variant}\nparts.m3u8\n`);
  }
}
