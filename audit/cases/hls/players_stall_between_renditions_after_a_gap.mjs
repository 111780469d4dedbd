// After one of two encoders has been away, the renditions' playlists number their segments and discontinuities apart
// for good (P245, RFC 8216 6.2.4). With --rewind, players that join half a minute later stall and skip when they change
// rendition. The second encoder is away from 10 s to 26 s, and in the control it is not.

/* global engine, hls -- the page has them */
import { createSocket } from "node:dgram";
import { resolve } from "node:path";

const { FPS, IP, Origin, clip, finish, framesOf, play, sleep } = await import(resolve("audit/cases/browser/rig.mjs"));
const { PLAYERS } = await import(resolve("audit/cases/browser/hls_rig.mjs"));

const clips = [500, 200].map((kbps) => framesOf(clip({ seconds: 110, kbps })));
const socket = createSocket("udp4").on("error", () => {});

function upsets({ sightings }) {
  const all = [...sightings, { ...sightings.at(-1), at: Date.now() }];
  return all.slice(1).flatMap((it, nth) => {
    const [from, to, wait] = [all[nth].frame / FPS, it.frame / FPS, (it.at - all[nth].at) / 1000];
    return to < from || to > from + 3 || wait > 3 ? [`${from} to ${to} after ${wait} s`] : [];
  });
}

async function trial(name, port, hasGap) {
  const inputs = [0, 1].flatMap((nth) => ["--input", `udp://127.0.0.1:${port + nth}`]);
  const origin = await Origin.start(["--hls", "--rewind", "1h", "--cap", "100Mbit", "--input-delay", "0", ...inputs]);
  await sleep(1000);
  const began = Date.now();
  for (const [nth, frames] of clips.entries()) {
    const write = (bytes) => {
      for (let at = 0; at < bytes.length; at += 1316) socket.send(bytes.subarray(at, at + 1316), port + nth, "127.0.0.1");
    };
    const edit = (packets, frame) => (hasGap && nth === 1 && frame >= 10 * FPS && frame < 26 * FPS ? [] : packets);
    play(frames, { began, edit, input: { writable: true, write } });
  }
  await sleep(56000);
  const url = `http://${IP}:${origin.port}/hls/master.m3u8`;
  const players = { "hls.js": await PLAYERS["hls.js"](url), Shaka: await PLAYERS.Shaka(url) };
  for (const level of [0, 1, 0]) {
    await sleep(11000);
    await players["hls.js"].page.evaluate((it) => (hls.nextLevel = it), level);
    await players.Shaka.page.evaluate((it) => {
      engine.configure({ abr: { enabled: false } });
      engine.selectVariantTrack(engine.getVariantTracks().sort((a, b) => a.bandwidth - b.bandwidth)[it]);
    }, level);
  }
  await sleep(14000);
  return Object.entries(players).flatMap(([kind, player]) => {
    if (player.sightings.length < 20) finish(2, `${name}: ${kind} did not play`);
    console.log(`${name}, ${kind}: ${upsets(player).join("; ") || "smooth"}`);
    return upsets(player);
  });
}

const [control, found] = await Promise.all([trial("no gap", 9000, false), trial("a gap", 9010, true)]);
if (control.length) finish(2, "the control's players were upset");
finish(Number(found.length > 0), `${found.length} stalls or jumps of over 3 s`);
