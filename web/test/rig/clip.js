// A real 2 Mbit/s H.264 and AAC stream whose frames show their own numbers, played as if live.

import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, renameSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { here } from "./network.js";

export const FRAMES_PER_S = 25;
/** The number is in binary along the bottom edge, one square for each bit. */
export const BARCODE_BITS = 16;
/** It can write encrypted fragments, which Debian 12's cannot. */
export const RECENT_FFMPEG = here("../../../target/tools/ffmpeg");
const VIDEO_PID = 0x100;
const TS_PACKET = 188;

function encode(path, seconds, keyframeSeconds) {
  const bit = (index) =>
    `drawbox=x=iw*${index}/${BARCODE_BITS}:y=ih-16:w=iw/${BARCODE_BITS}:h=16:c=white:t=fill` +
    `:enable='mod(floor(n/${2 ** index}),2)'`;
  const barcode = [
    "drawbox=y=ih-16:c=black:t=fill",
    ...Array.from({ length: BARCODE_BITS }, (_, it) => bit(it)),
  ];
  const command = `-nostdin -loglevel error -y -f lavfi -i testsrc2=size=960x540:rate=${FRAMES_PER_S}
    -f lavfi -i sine -t ${seconds} -vf ${barcode.join(",")} -c:v libx264 -preset veryfast -threads 4
    -tune zerolatency -pix_fmt yuv420p -g ${keyframeSeconds * FRAMES_PER_S} -sc_threshold 0
    -b:v 1820k -maxrate 1820k -bufsize 900k -c:a aac -ac 2 -b:a 96k -f mpegts`;
  execFileSync("ffmpeg", [...command.split(/\s+/), `${path}.${process.pid}`]);
  renameSync(`${path}.${process.pid}`, path);
}

export function clipPath(seconds, keyframeSeconds = 2) {
  const folder = here("../../../target/clips");
  const path = `${folder}/${seconds}-${keyframeSeconds}.ts`;
  mkdirSync(folder, { recursive: true });
  if (!existsSync(path)) encode(path, seconds, keyframeSeconds);
  return path;
}

/** The stream, cut after each frame's last packet so that tables go with the frame they precede. */
export function loadClip(seconds, keyframeSeconds) {
  const bytes = readFileSync(clipPath(seconds, keyframeSeconds));
  const frames = [];
  let [start, end] = [0, 0];
  for (let at = 0; at < bytes.length; at += TS_PACKET) {
    const header = bytes.readUInt16BE(at + 1);
    if ((header & 0x1fff) !== VIDEO_PID) continue;
    if (header & 0x4000 && end > start) frames.push(bytes.subarray(start, (start = end)));
    end = at + TS_PACKET;
  }
  return frames;
}

/** Writes frame `n` to `input` at `began + n / 25` seconds, from now until the clip or `input` ends. */
export async function playClip(frames, input, began) {
  const due = (index) => began + (index * 1000) / FRAMES_PER_S;
  for (const [index, frame] of frames.entries()) {
    if (due(index) < Date.now() - 500 && input.bytesWritten === 0) continue;
    await sleep(Math.max(0, due(index) - Date.now()));
    if (!input.writable) return;
    input.write(frame);
  }
  input.end();
}
