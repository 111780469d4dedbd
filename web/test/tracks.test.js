// Captions, subtitles, languages and cues, from a real origin to what Chromium shows and sounds.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createWriteStream, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { BARCODE_BITS, FRAMES_PER_S, clipPath, playClip } from "./rig/clip.js";
import { OPENERS, reportingPage } from "./rig/reporting.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";
import { BREAK_S, PERIOD_FRAMES, TONES_HZ, loadTimedClip } from "./rig/timed.js";

const clip = loadTimedClip();

/** Runs in the page. Notes which frame is shown at each time of the video, and what else comes with it. */
function record(bits) {
  const element = document.querySelector("swarmcast-player");
  const video = element.shadowRoot.querySelector("video");
  Object.assign(window, { video, pictures: [], texts: [], cues: [], loaded: [] });
  const context = new OffscreenCanvas(bits, 1).getContext("2d", { willReadFrequently: true });
  const look = (_, { mediaTime }) => {
    context.drawImage(video, 0, video.videoHeight - 4, video.videoWidth, 2, 0, 0, bits, 1);
    const { data } = context.getImageData(0, 0, bits, 1);
    let frame = 0;
    for (let bit = 0; bit < bits; bit++) frame |= (data[4 * bit] > 128) << bit;
    pictures.push({ time: mediaTime, frame });
    const [cue] = [...video.textTracks].find((it) => it.mode === "showing")?.activeCues ?? [];
    if (cue && texts.at(-1)?.text !== cue.text) texts.push({ text: cue.text, time: cue.startTime });
    video.requestVideoFrameCallback(look);
  };
  video.requestVideoFrameCallback(look);
  element.player.on("cueloaded", ({ id }) => loaded.push(id));
  element.addEventListener("cue", ({ detail }) =>
    cues.push({ ...detail, data: [...detail.data], toldAt: video.currentTime }),
  );
}

/** Each of `things` has a `time`, and a `number` that says in which period's first frame it belongs. */
async function expectInStep(page, things) {
  const frames = await page.evaluate(() => pictures);
  const error = ({ time, number }) => {
    const [near] = [...frames].sort((a, b) => Math.abs(a.time - time) - Math.abs(b.time - time));
    return Math.abs(near.frame + (time - near.time) * FRAMES_PER_S - number * PERIOD_FRAMES);
  };
  // On a busy machine, the picture may have moved on by the time that it is read.
  const errors = things.map(error).sort((a, b) => a - b);
  assert(errors[errors.length >> 1] <= 1.5, `${JSON.stringify(things)} are ${errors} frames off`);
}

async function expectTexts(page, label, word) {
  await page.getByLabel("Captions").selectOption({ label });
  const shown = (word) => texts.filter(({ text }) => text.startsWith(word));
  await page.waitForFunction(`(${shown})("${word}").length > 3`);
  const texts = (await page.evaluate(shown, word)).slice(1);
  await expectInStep(
    page,
    texts.map(({ text, time }) => ({ time, number: Number(text.split(" ")[1]) })),
  );
}

async function expectCues(page) {
  await page.waitForFunction(() => cues.length > 3);
  const [cues, loaded] = await page.evaluate(() => [cues.slice(1), loaded]);
  assert.equal(new Set(loaded).size, loaded.length, "a repeat is not told");
  for (const { scheme, duration, time, toldAt } of cues) {
    assert.deepEqual(
      [scheme, duration, toldAt >= time],
      ["urn:scte:scte35:2013:bin", BREAK_S, true],
    );
  }
  await expectInStep(
    page,
    cues.map(({ time, data }) => ({ time, number: Buffer.from(data).readUInt32BE(14) })),
  );
}

async function expectTone(page, hz) {
  await page.waitForFunction((hz) => {
    if (!window.ear) {
      const context = new AudioContext();
      window.ear = new AnalyserNode(context, { smoothingTimeConstant: 0 });
      context.createMediaElementSource(video).connect(ear);
      video.muted = false;
    }
    const levels = new Uint8Array(ear.frequencyBinCount);
    ear.getByteFrequencyData(levels);
    const loudest = (levels.indexOf(Math.max(...levels)) * ear.context.sampleRate) / ear.fftSize;
    return Math.abs(loudest - hz) < 100;
  }, hz);
}

async function visit(stage, origin) {
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
  await expectMotion(page);
  await page.evaluate(record, BARCODE_BITS);
  return page;
}

async function expectLanguages(page) {
  // A click, without which the page may make no sound.
  await page.locator(".badge").click();
  await expectTone(page, TONES_HZ.eng);
  await page.getByLabel("Language").selectOption({ label: "Français" });
  await expectTone(page, TONES_HZ.fra);
}

async function expectEveryTrack(page) {
  await expectLanguages(page);
  await expectTexts(page, "Captions", "CAPTION");
  await expectCues(page);
  await expectMotion(page);
}

/** Runs in Firefox, which has no driver and here no sound. It reports once a change of language has run through. */
async function changeLanguage() {
  const { player } = document.querySelector("swarmcast-player");
  const until = async (test) => {
    while (!test()) await new Promise((resolve) => setTimeout(resolve, 100));
  };
  player.textTrack = "CC1";
  await until(() => player.state === "live" && player.audioTracks.length === 2);
  const { media: video } = player;
  const changedAt = video.buffered.end(video.buffered.length - 1);
  player.on("reset", () => console.log("tracks: the picture was restarted"));
  player.audioTrack = 1;
  await until(() => video.currentTime > changedAt + 4 && video.textTracks[0]?.activeCues[0]);
  console.log(`tracks: ${video.textTracks[0].activeCues[0].text}`);
}

test("tracks", { concurrency: true }, (t) =>
  Promise.all([
    t.test("repackaged MPEG-TS has its captions, languages and cues in the page", async (t) => {
      const stage = new Stage(t);
      const origin = await Origin.start(await stage.host(), clip, ["--repackage"]);
      await expectEveryTrack(await visit(stage, origin));
    }),

    t.test(
      "they come again with video that is rewound, and go on when it is live again",
      async (t) => {
        const stage = new Stage(t);
        const origin = await Origin.start(await stage.host(), clip, [
          "--repackage",
          "--rewind",
          "1h",
        ]);
        const page = await visit(stage, origin);
        await page.getByLabel("Language").selectOption({ label: "Français" });
        await page.waitForFunction(() => pictures.at(-1)?.frame > pictures[0]?.frame + 250);
        for (const [name, state] of [
          ["Back 10 seconds", "behind"],
          ["Go live", "live"],
        ]) {
          await page.getByRole("button", { name }).click();
          await page.locator(`[data-state=${state}]`).waitFor();
          await page.evaluate(() => [pictures, texts, cues, loaded].forEach((it) => it.splice(0)));
          await expectTone(page, TONES_HZ.fra);
          await expectTexts(page, "Captions", "CAPTION");
          await expectCues(page);
        }
      },
    ),

    t.test("so has a ladder, with subtitles from a file and a pipe", async (t) => {
      const stage = new Stage(t);
      const [file, pipe] = ["de.vtt", "es"].map((it) => `${scratchFolder(stage.network)}/${it}`);
      const stamp = (period) => new Date(2000 * period).toISOString().slice(11, 23);
      const cue = (_, nth) => `${stamp(nth)} --> ${stamp(nth + 1)}\nUntertitel ${nth}\n\n`;
      writeFileSync(file, `WEBVTT\n\n${Array.from({ length: 60 }, cue).join("")}`);
      execFileSync("mkfifo", [pipe]);
      const subtitles = ["--subtitles", `de=${file}`, "--subtitles", `es=${pipe}`];
      const origin = await Origin.start(await stage.host(), clip, [
        "--ladder",
        "180p:600kbit,120p:300kbit",
        ...subtitles,
      ]);

      const page = await visit(stage, origin);
      await page.getByLabel("Quality").selectOption("1");
      await page.waitForFunction(() => video.videoHeight === 120);
      await expectEveryTrack(page);
      await expectTexts(page, "Deutsch", "Untertitel");

      await page.getByLabel("Captions").selectOption({ label: "Español" });
      createWriteStream(pipe).end("00:00.000 --> 01:00.000\n¡Gol!\n\n");
      await page.waitForFunction(() => texts.at(-1).text === "¡Gol!");
      await expectState(page, "live", "Live");
      // All four menus are showing, which is too many for one row of a middling player.
      await page.setViewportSize({ width: 800, height: 700 });
      const { x, width } = await page.getByLabel("Full screen").boundingBox();
      assert(x + width <= 800, "the controls fit");
      assert(!origin.process.log.some((line) => /dropped_track/.test(line)));
    }),

    t.test("Firefox shows captions, and plays on through a change of language", async (t) => {
      const stage = new Stage(t);
      const origin = await Origin.start(await stage.host(), clip, ["--repackage"]);
      const folder = scratchFolder(stage.network);
      const page = `${reportingPage(origin.link)}<script>(${changeLanguage})()</script>`;
      writeFileSync(`${folder}/index.html`, page);
      const [host, url, lines] = [await stage.host(), await stage.site(folder), []];
      OPENERS.Firefox(host, url, (line) => /tracks:/.test(line) && lines.push(line));
      for (let waited = 0; lines.length === 0 && waited < 80; waited++) await sleep(1000);
      assert.match(lines[0] ?? "nothing", /tracks: CAPTION \d+/);
    }),

    t.test("an encoder's own fragmented MP4 has its languages too", async (t) => {
      const stage = new Stage(t);
      const origin = await Origin.start(await stage.host());
      const remux = `-v error -analyzeduration 1M -i - -map 0:v -map 0:a -c copy -bsf:a aac_adtstoasc
        -movflags frag_keyframe+empty_moov+delay_moov -frag_duration 200000 -f mp4 -`;
      const stdio = ["pipe", origin.process.stdin, "ignore"];
      playClip(clip, origin.host.spawn("ffmpeg", remux.split(/\s+/), { stdio }).stdin, Date.now());
      await expectLanguages(await visit(stage, origin));
    }),
  ]),
);

/** AAC of this pitch and in so many channels, frame by frame. */
function adtsFrames(hz, channels) {
  const command = `-v error -f lavfi -i sine=${hz}:r=48000 -t 120 -ac ${channels} -aac_coder fast -f adts -`;
  const [all, frames] = [execFileSync("ffmpeg", command.split(" "), { maxBuffer: 1e8 }), []];
  for (let at = 0; at < all.length; at += frames.at(-1).length)
    frames.push(all.subarray(at, at + ((all.readUInt32BE(at + 2) >> 5) & 0x1fff)));
  return frames;
}

test("sound that is in 5.1 only between keyframes is heard", async (t) => {
  const stage = new Stage(t);
  const [stereo, surround] = [adtsFrames(500, 2), adtsFrames(2000, 6)];
  const isSurround = (nth) => Math.abs((((nth * 1024) / 48000) % 2) - 1) < 0.5;
  const input = Buffer.concat(stereo.map((it, nth) => (isSurround(nth) ? surround[nth] : it)));
  const file = `${scratchFolder(stage.network)}/clip.ts`;
  const mux = `-v fatal -i ${clipPath(120)} -f aac -i - -map 0:v -map 1 -c:a copy
    -vf crop=iw:96:0:ih-96,scale=320:96 -c:v libx264 -preset ultrafast -g ${2 * FRAMES_PER_S}
    -pes_payload_size 0 ${file}`;
  execFileSync("ffmpeg", mux.split(/\s+/), { input });
  const origin = await Origin.start(await stage.host(), undefined, ["--repackage"]);
  const send = `-v fatal -re -i ${file} -c copy -pes_payload_size 0 -f mpegts -`;
  origin.host.spawn("ffmpeg", send.split(" "), {
    stdio: ["ignore", origin.process.stdin, "inherit"],
  });

  const page = await visit(stage, origin);
  await page.evaluate(() => video.addEventListener("error", () => (window.hasFailed = true)));
  await page.locator(".badge").click();
  for (const hz of [2000, 500, 2000, 500]) await expectTone(page, hz);
  await expectMotion(page);
  assert.equal(await page.evaluate(() => window.hasFailed), undefined);
});
