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
export const VIDEO_PID = 0x100;
export const TS_PACKET = 188;

/** How many seconds ago the origin was given the frame that a page has shown. */
export const ageOf = ({ at, frame }, began) => (at - began) / 1000 - frame / FRAMES_PER_S;

/** Picture and sound for a stream of about `kbps` in all. A slow one has a small picture. */
function encoderFlags(kbps) {
  const [size, sound] = kbps >= 1000 ? ["960x540", 96] : ["320x180", 24];
  // Packet headers take a share, and tables and each frame's padding a fixed amount.
  const picture = kbps === 2000 ? 1820 : Math.round(0.97 * (kbps - 50) - sound);
  return { size, picture, sound };
}

export function encode(path, seconds, keyframeSeconds, kbps = 2000) {
  const { size, picture, sound } = encoderFlags(kbps);
  const bit = (index) =>
    `drawbox=x=iw*${index}/${BARCODE_BITS}:y=ih-16:w=iw/${BARCODE_BITS}:h=16:c=white:t=fill` +
    `:enable='mod(floor(n/${2 ** index}),2)'`;
  const barcode = [
    "drawbox=y=ih-16:c=black:t=fill",
    ...Array.from({ length: BARCODE_BITS }, (_, it) => bit(it)),
  ];
  const command = `-nostdin -loglevel error -y -f lavfi -i testsrc2=size=${size}:rate=${FRAMES_PER_S}
    -f lavfi -i sine -t ${seconds} -vf ${barcode.join(",")} -c:v libx264 -preset veryfast -threads 4
    -tune zerolatency -pix_fmt yuv420p -g ${keyframeSeconds * FRAMES_PER_S} -sc_threshold 0
    -b:v ${picture}k -maxrate ${picture}k -bufsize ${Math.round(0.495 * picture)}k
    -c:a aac -ac 2 -b:a ${sound}k -f mpegts`;
  execFileSync("ffmpeg", [...command.split(/\s+/), `${path}.${process.pid}`]);
  renameSync(`${path}.${process.pid}`, path);
}

export function clipPath(seconds, keyframeSeconds = 2, kbps = 2000) {
  const folder = here("../../../target/clips");
  const path = `${folder}/${seconds}-${keyframeSeconds}-${kbps}.ts`;
  mkdirSync(folder, { recursive: true });
  if (!existsSync(path)) encode(path, seconds, keyframeSeconds, kbps);
  return path;
}

export const LADDER_HEIGHTS = [540, 360, 270];

/** The same clip with two more video tracks: about 2, 1 and 0.5 Mbit/s, each with the sound. */
export function ladderPath() {
  const [top, path] = [clipPath(120), clipPath(120).replace(".ts", "-ladder.ts")];
  const rung = (
    nth,
    kbps,
  ) => `-map 0:v -c:v:${nth} libx264 -filter:v:${nth} scale=-2:${LADDER_HEIGHTS[nth]}
    -b:v:${nth} ${kbps}k -maxrate:v:${nth} ${kbps}k -bufsize:v:${nth} ${kbps / 2}k`;
  const command = `-nostdin -v error -y -i ${top} -c copy -map 0:v ${rung(1, 880)} ${rung(2, 380)} -map 0:a
    -preset veryfast -tune zerolatency -threads 2 -g ${2 * FRAMES_PER_S} -sc_threshold 0 -f mpegts`;
  if (!existsSync(path)) {
    execFileSync("ffmpeg", [...command.split(/\s+/), `${path}.${process.pid}`]);
    renameSync(`${path}.${process.pid}`, path);
  }
  return path;
}

export const loadClip = (seconds, keyframeSeconds, kbps) =>
  splitFrames(readFileSync(clipPath(seconds, keyframeSeconds, kbps)));

/** The stream, cut after each frame's last packet so that tables go with the frame they precede. */
export function splitFrames(bytes) {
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
