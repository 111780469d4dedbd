import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { DIST, Origin, scratchFolder } from "./rig/broadcast.js";
import { launch, newProfile, open, read, until } from "./rig/browser.js";
import { BARCODE_BITS, FRAMES_PER_S, RECENT_FFMPEG, clipPath } from "./rig/clip.js";
import { Stage, expectState } from "./rig/stage.js";

const [KEY, KEY_ID] = ["00112233445566778899aabbccddeeff", "fbfffe33445566778899aabbccddee00"];
const base64url = (hex) => Buffer.from(hex, "hex").toString("base64url");

/** Scripts may not read a protected picture, so its number is read from a screenshot. */
async function frameOnScreen(page) {
  const input = await page.locator("video").screenshot({ style: "button { display: none }" });
  const command = `-v error -i - -vf crop=iw:2:0:ih-5,scale=${BARCODE_BITS}:1:flags=neighbor -pix_fmt gray -f rawvideo -`;
  const bits = execFileSync("ffmpeg", command.split(" "), { input });
  return bits.reduce((frame, shade, bit) => frame | ((shade > 128) << bit), 0);
}

test("Common Encryption plays with a ClearKey licence, and not without", async (t) => {
  const stage = new Stage(t);
  const origin = await Origin.start(await stage.host());
  // This ffmpeg writes wrong IVs for fragments of sound, and cannot decrypt them itself.
  const command = `-v error -re -i ${clipPath(120)} -c copy -an -frag_duration 100000
    -movflags frag_keyframe+delay_moov+default_base_moof -encryption_scheme cenc-aes-ctr
    -encryption_key ${KEY} -encryption_kid ${KEY_ID} -f mp4 -`;
  const stdio = ["ignore", origin.process.stdin, "inherit"];
  const began = Date.now() - 1000;
  origin.host.spawn(RECENT_FFMPEG, command.split(/\s+/), { stdio });

  const folder = scratchFolder(stage.network);
  const licence = { keys: [{ kty: "oct", kid: base64url(KEY_ID), k: base64url(KEY) }] };
  writeFileSync(`${folder}/licence`, JSON.stringify(licence));
  for (const name of ["licence", "missing"]) {
    const player = `<swarmcast-player link="${origin.link}" license-url="/${name}" muted>`;
    writeFileSync(`${folder}/${name}.html`, `<script src="swarmcast.js"></script>${player}`);
  }
  const site = await stage.site(folder);
  const secure = [`--unsafely-treat-insecure-origin-as-secure=${site}`];
  const profile = await newProfile(await launch(await stage.host(), secure));
  const page = await open(profile, `${site}/licence.html`);
  const asked = await page.waitForRequest("**/licence");
  assert.deepEqual(asked.postDataJSON().kids, [base64url(KEY_ID)]);
  await until(page, ({ sightings }) => sightings.length >= 10);
  const isSmallWindowForbidden = (video) => video.disablePictureInPicture;
  assert(await page.locator("video").evaluate(isSmallWindowForbidden));
  const [before, after] = [
    await frameOnScreen(page),
    await page.waitForTimeout(2000).then(() => frameOnScreen(page)),
  ];
  const elapsed = (Date.now() - began) / 1000;
  assert(
    0 < before && before < after && after < elapsed * FRAMES_PER_S,
    `frames ${before} and ${after}`,
  );

  // A server's error is no refusal.
  await page.route("**/licence", (route) => route.fulfill({ status: 503 }), { times: 1 });
  await page.reload();
  await until(page, ({ sightings }) => sightings.length >= 10);

  await page.goto(`${site}/missing.html`);
  await expectState(page, "no-key", /protected/);
  assert.deepEqual((await read(page)).sightings, []);
});

/** What each encoder changes. The second needs only a new initialisation segment. */
const SETTINGS = [
  "-c copy",
  "-s 480x270 -c:v libx264 -preset veryfast -profile:v main -g 25 -c:a aac -ar 22050 -ac 1",
  "-c:v copy -an",
  "-c:v copy -c:a mp3 -ar 44100",
  "-c copy",
];

test("the picture goes on when an encoder returns with other settings", async (t) => {
  const [stage, clip, key] = [new Stage(t), clipPath(120), "the-stream-key"];
  const flags = ["--page", DIST, "--input", "rtmp://127.0.0.1:1935", "--input-key", key];
  const origin = await Origin.start(await stage.host(), undefined, flags);
  const page = await open(await stage.profile(), `http://${origin.host.ip}:7350/`);
  for (const [nth, settings] of SETTINGS.entries()) {
    const command = `-v error -ss ${20 * nth} -noaccurate_seek -re -i ${clip} ${settings}
      -f flv rtmp://127.0.0.1:1935/live/${key}`;
    const encoder = origin.host.spawn("ffmpeg", command.split(/\s+/));
    const isNew = ({ frame }) => frame >= (20 * nth - 2) * FRAMES_PER_S;
    await until(page, ({ sightings }) => sightings.filter(isNew).length >= 10);
    encoder.kill("SIGKILL");
    await once(encoder, "exit");
  }
  assert.equal(page.errors, undefined);
});
