import assert from "node:assert/strict";
import { test } from "node:test";
import { Slides } from "../src/ts-slides.js";
import { pretendToBe } from "./rig/pretend.js";

const [FIREFOX, CHROMIUM] = ["Firefox", "Chromium"];
const PACKET = Uint8Array.of(0x47, 0x41, 0, 0x10);
const SOUND = Uint8Array.of(0x47, 0x41, 1, 0x10);

/** What we use of mpegts.js. Unless it is forced, a picture waits for the next. */
class Remuxer {
  _dtsBaseInited = true;
  _videoMeta = {};
  placed = [];

  _remuxVideo({ samples }, force) {
    while (samples.length > (force ? 0 : 1)) {
      const { dts } = samples.shift();
      this.placed.push(`${dts}-${samples[0]?.dts ?? dts + this._videoMeta.refSampleDuration}`);
    }
  }
}

/** From when to when a browser is told to show pictures that come one by one. All in milliseconds. */
function spans(engine, hasSound, times, laterSound = []) {
  pretendToBe(engine);
  const [slides, remuxer, track] = [new Slides(), new Remuxer(), { samples: [] }];
  remuxer._audioMeta = hasSound ? {} : null;
  const _controller = { _demuxer: { video_track_: track }, _remuxer: remuxer };
  const release = () =>
    slides.release({ _player_engine: { _transmuxer: { _controller } } }, () => {});
  for (const dts of times) {
    slides.note(PACKET, "video", dts / 1000, dts / 1000);
    track.samples.push({ dts });
    remuxer._remuxVideo(track);
    release();
  }
  for (const dts of laterSound) slides.note(SOUND, "audio", dts / 1000, dts / 1000);
  release();
  return remuxer.placed.join(" ");
}

for (const [where, ...browser] of [
  ["in Firefox", FIREFOX, true],
  ["with no sound", CHROMIUM, false],
]) {
  test(`${where}, a slide lasts no longer than those before it, and leaves no gap`, () => {
    assert.equal(spans(...browser, [0, 40, 840, 880, 920]), "0-40 40-840 840-880 880-920");
    assert.equal(spans(...browser, [0, 1000, 2000]), "0-1000 1000-2000 2000-3000");
    assert.equal(spans(...browser, [0, 1000, 4000, 4040]), "0-1000 1000-2000 2000-5000");
  });
}

test("in Chromium a slide lasts long enough for the sound to go on", () => {
  assert.equal(spans(CHROMIUM, true, [0, 40, 840]), "0-40 40-840 840-6840");
});

test("in Chromium the first slide does not wait for the second, once the sound has gone on without it", () => {
  assert.equal(spans(CHROMIUM, true, [0, 40], [100, 700]), "0-40 40-6040");
  assert.equal(spans(CHROMIUM, true, [0], [100, 700]), "0-6000");
  // Sound that is only muxed behind the picture, or ahead of it, says nothing.
  assert.equal(spans(CHROMIUM, true, [2000, 2040], [100, 2000]), "2000-2040");
  assert.equal(spans(CHROMIUM, true, [0, 40], [700, 800]), "0-40");
  assert.equal(spans(FIREFOX, true, [0, 40], [100, 700]), "0-40");
});
