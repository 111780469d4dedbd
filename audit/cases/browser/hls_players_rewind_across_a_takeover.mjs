// With --rewind, HLS players of a paid broadcast go back to its start, choose a language and subtitles, and
// play the replay after its end. The origin that sent the first part is dead by then.

import { writeFileSync } from "node:fs";
import { PLAYERS, broadcast, richClip } from "./hls_rig.mjs";
import { FPS, SCRATCH, finish, sleep } from "./rig.mjs";

writeFileSync(`${SCRATCH}/fr.vtt`, "WEBVTT\n\n00:05.000 --> 00:09.000\nBut !\n\n");
const flags = ["--subtitles", `fr=${SCRATCH}/fr.vtt`, "--rewind", "1h"];
const { first, second, url } = await broadcast(richClip(), "nginx", flags);
await sleep(30_000);
first.process.kill("SIGKILL");
await sleep(20_000);
const faults = [];

/** Runs in a page. */
function goBack() {
  const { hls, engine, video } = window;
  if (hls) [hls.audioTrack, hls.subtitleTrack] = [1, 0];
  video.currentTime = (engine?.seekRange().start ?? 0) + 4;
  return hls?.audioTracks.map((it) => it.lang) ?? engine.getAudioTracks().map((it) => it.language);
}

for (const name of ["hls.js", "Shaka"]) {
  const player = await PLAYERS[name](url);
  await sleep(8000);
  if (!(first.age(player.sightings.at(-1)?.frame) < 20)) finish(2, `${name} is not live: ${player.said}`);
  const [sought, languages] = [Date.now(), await player.page.evaluate(goBack)];
  await sleep(8000);
  const old = player.sightings.filter((it) => it.frame < 15 * FPS);
  const cues = await player.page.evaluate(() =>
    [...window.video.textTracks].flatMap((track) => [...(track.cues ?? [])].map((it) => [it.startTime, it.endTime, it.text])),
  );
  console.log(`${name}: ${languages}; frame ${old[0]?.frame} came ${old[0]?.at - sought} ms after the seek; ${cues.join(" ")}`);
  if (old.length < 10 || languages.length !== 2) faults.push(`${name} did not go back: ${player.said}`);
  if (name === "hls.js" && !(Math.abs(cues[0]?.[0] - 5) < 0.5)) faults.push("the subtitle is out of place");
  await player.stop();
}

const last = ((Date.now() - first.began) / 1000) * FPS;
second.input.end();
// A lone survivor waits to be told that its partner is lost.
second.process.kill("SIGUSR1");
await sleep(25_000);
const replay = await PLAYERS.ffmpeg(url);
await sleep(15_000);
const frames = replay.sightings.map((it) => it.frame);
const jumps = frames.flatMap((it, nth) => (nth > 0 && it !== frames[nth - 1] + 1 ? [it - frames[nth - 1]] : []));
console.log(`the replay has frames ${frames[0]} to ${frames.at(-1)} of ${Math.round(last)}, with jumps of [${jumps}]`);
const isWhole = frames[0] === 0 && frames.at(-1) > last - FPS && jumps.length <= 1 && jumps.every((it) => it > 0 && it < 8 * FPS);
if (!isWhole) faults.push(`the replay is not whole: ${replay.said.slice(-600)}`);
finish(Number(faults.length > 0), faults.join("\n") || "they went back, and the replay is whole");
