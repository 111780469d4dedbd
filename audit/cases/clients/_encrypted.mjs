// An origin that is fed Common Encryption, and a Clear Key licence server whose answers a case chooses.
import { spawn } from "node:child_process";
import { createServer } from "node:http";
import { resolve } from "node:path";
import { text } from "node:stream/consumers";
import { SITE, rig } from "../player/_player.mjs";

const RECENT_FFMPEG = resolve("target/tools/ffmpeg");
const base64url = (hex) => Buffer.from(hex, "hex").toString("base64url");
/** The key's id is its number, 32 times. The key is the same. */
const keyOf = (nth) => String(nth).repeat(32);

export function encoder(key, ...input) {
  const command = `-v error ${input.join(" ")} -i ${rig.clip()} -c copy -an -frag_duration 100000 -movflags frag_keyframe+delay_moov+default_base_moof
    -encryption_scheme cenc-aes-ctr -encryption_key ${keyOf(key)} -encryption_kid ${keyOf(key)} -f mp4 -`;
  return spawn(RECENT_FFMPEG, command.split(/\s+/), { stdio: ["ignore", "pipe", "inherit"] });
}

export async function encrypted(flags = [], seconds = 240) {
  rig.clip();
  const origin = await rig.Origin.start(flags);
  origin.encoder = encoder(1, `-re -t ${seconds}`);
  origin.encoder.stdout.pipe(origin.input);
  return origin;
}

let lastPort = 9500;
/** `answer(nth)` is "key", "none" for a licence with another key, "silence" or a status. */
export function licences(answer = () => "key") {
  const server = { asked: 0, url: `http://localhost:${++lastPort}/` };
  createServer(async (request, response) => {
    const { kids } = JSON.parse(await text(request));
    const chosen = answer(server.asked++);
    response.setHeader("Access-Control-Allow-Origin", "*");
    if (chosen === "silence") return;
    if (typeof chosen === "number") return response.writeHead(chosen).end();
    const given = chosen === "key" ? kids : [base64url(keyOf(9))];
    response.end(JSON.stringify({ keys: given.map((kid) => ({ kty: "oct", kid, k: kid })) }));
  }).listen(lastPort);
  return server;
}

/** Keys are given only to a secure page, and one on localhost counts as that. */
export const secure = (url) => url.replace(SITE, "http://localhost");
/** How many pictures the element has decoded from its present source. No script may read an encrypted one. */
export const decoded = (page) => page.evaluate("parts().video.getVideoPlaybackQuality().totalVideoFrames");
