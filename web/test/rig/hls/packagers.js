// Packagers that turn the rig's clip into live HLS. Each writes `master.m3u8` in `folder`, and
// returns a process that takes the clip on its standard input.

import { randomBytes } from "node:crypto";
import { writeFileSync } from "node:fs";
import { here } from "../network.js";

export const SHAKA = here("../../../target/tools/packager");
const FROM_STDIN = "-loglevel error -analyzeduration 200k -f mpegts -i -";
const QUIET = { stdio: ["pipe", "ignore", "ignore"] };

const words = (text) => text.trim().split(/\s+/);

/** MPEG-TS by ffmpeg, with a variant for each of `bitrates`. A `keyInfo` file encrypts it. */
export function ffmpeg(host, folder, { seconds, bitrates = [2000], keyInfo }) {
  const map = (kbps, nth) => `-map 0:v:${nth} -map 0:a -b:v:${nth} ${kbps}k`;
  const command = `${FROM_STDIN} ${bitrates.map(map).join(" ")} -c copy -f hls -hls_time ${seconds}
    -hls_list_size 0 -hls_flags temp_file ${keyInfo ? `-hls_key_info_file ${keyInfo}` : ""}
    -master_pl_name master.m3u8 -hls_segment_filename ${folder}/v%v-%d.ts`;
  const variants = bitrates.map((_, nth) => `v:${nth},a:${nth}`).join(" ");
  const args = [...words(command), "-var_stream_map", variants, `${folder}/v%v.m3u8`];
  return host.spawn("ffmpeg", args, { stdio: ["pipe", "ignore", "inherit"] });
}

/** Makes an AES-128 key in `folder`, and returns the file that tells ffmpeg of it. */
export function makeKey(folder) {
  writeFileSync(`${folder}/key`, randomBytes(16));
  writeFileSync(`${folder}/key-info`, `key\n${folder}/key\n${randomBytes(16).toString("hex")}\n`);
  return `${folder}/key-info`;
}

/** Fragmented MP4 by Shaka Packager, with separate audio in English and French, and captions. */
export function shaka(host, folder, { seconds }) {
  const time = (second) => new Date(1000 * second).toISOString().slice(11, 23);
  const cue = (_, second) => `${time(second)} --> ${time(second + 1)}\nSecond ${second}\n`;
  const cues = Array.from({ length: 300 }, cue);
  writeFileSync(`${folder}/captions.vtt`, ["WEBVTT\n", ...cues].join("\n"));
  const track = (stream, name, more = "") =>
    `in=/dev/stdin,stream=${stream},init_segment=${name}/init.mp4,` +
    `segment_template=${name}/$Number$.m4s,playlist_name=${name}/index.m3u8${more}`;
  const audio = (name) => track("audio", name, `,language=${name},hls_name=${name}`);
  const command = `${track("video", "video")} ${audio("en")} ${audio("fr")}
    in=captions.vtt,stream=text,segment_template=text/$Number$.vtt,playlist_name=text.m3u8,language=en
    --default_language en --segment_duration ${seconds} --io_block_size 4096
    --hls_playlist_type EVENT --hls_master_playlist_output master.m3u8`;
  // It cannot open the socket that Node gives it for an input.
  const script = 'cd "$0" && cat | "$@"';
  return host.spawn("sh", ["-c", script, folder, SHAKA, ...words(command)], QUIET);
}

/** Low-latency parts, which ffmpeg cuts and `parts.js` lists. */
export function lowLatency(host, folder, { seconds, listed = 10 }) {
  const args = [here("hls/parts.js"), folder, seconds, listed];
  return host.spawn(process.execPath, args, { stdio: ["pipe", "ignore", "inherit"] });
}
lowLatency.servesPlaylists = true;

/** Fragmented MP4 by Shaka Packager with Common Encryption, and sound apart. Its playlists name Widevine. */
export function cenc(host, folder, { seconds }) {
  const track = (name) =>
    `in=/dev/stdin,stream=${name},init_segment=${name}/init.mp4,` +
    `segment_template=${name}/$Number$.m4s,playlist_name=${name}/index.m3u8`;
  const [id, key] = [1, 2].map(() => randomBytes(16).toString("hex"));
  const command = `${track("video")} ${track("audio")} --segment_duration ${seconds} --io_block_size 4096
    --enable_raw_key_encryption --keys key_id=${id}:key=${key} --clear_lead 0 --protection_scheme cenc
    --protection_systems Widevine --hls_playlist_type EVENT --hls_master_playlist_output master.m3u8`;
  return host.spawn("sh", ["-c", 'cd "$0" && cat | "$@"', folder, SHAKA, ...words(command)], QUIET);
}
