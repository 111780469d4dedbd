import assert from "node:assert/strict";
import { test } from "node:test";
import { SilenceFilter } from "../src/ts-silence.js";
import { knownIssue } from "./rig/known-issue.js";
import { pretendToBe } from "./rig/pretend.js";

const [VIDEO, FIRST, SECOND] = [0x40, 0x41, 0x42];
pretendToBe("Chromium");
const aac = (pid) => [0x0f, 0xe0, pid, 0xf0, 0];
const privateData = (pid, name) => [0x06, 0xe0, pid, 0xf0, 6, 0x05, 4, ...Buffer.from(name)];

function packet(pid, payload = []) {
  const bytes = Buffer.alloc(188, 0xff);
  bytes.set([0x47, payload.length > 0 ? 0x40 : 0, pid, 0x10, ...payload]);
  return bytes;
}

function frame(pid, streamId, seconds) {
  const ticks = 90_000 * seconds;
  const pts = [0x21, ticks >> 22, (ticks >> 14) | 1, ticks >> 7, (ticks << 1) | 1];
  return packet(pid, [0, 0, 1, streamId, 0, 0, 0x80, 0x80, 5, ...pts]);
}

function mapOf(entries) {
  const header = [0, 0x02, 0xb0, 13 + entries.length, 0, 1, 0xc1, 0, 0, 0xe0, VIDEO, 0xf0, 0];
  return packet(0x20, [...header, ...entries]);
}

const picture = (seconds) => frame(VIDEO, 0xe0, seconds);

/** Each of `groups` lists the PIDs that are heard in 2 s of picture. Says which keyframes need a new source. */
function restarts(entries, groups) {
  const filter = new SilenceFilter();
  const marks = groups.map((pids, nth) => {
    const sound = pids.map((pid) => packet(pid));
    const media = [0, 0.5, 1, 1.5].flatMap((it) => [picture(2 * nth + it), ...sound]);
    return filter.apply(Buffer.concat([mapOf(entries), ...media]), true);
  });
  return marks.map((it) => (it ? "R" : "-")).join("");
}

test("a second sound track that comes and goes does not restart those who hear the first", () => {
  const [entries, both] = [aac(FIRST).concat(aac(SECOND)), [FIRST, SECOND]];
  assert.equal(restarts(entries, [both, [FIRST], both, [FIRST], both]), "-----");
  assert.equal(restarts(entries, [both, [SECOND], both, both]), "--RR");
  assert.equal(restarts(entries, [both, [], both, both]), "--RR");
});

test("Opus that stops is left out, and other private data is not", () => {
  const groups = [[FIRST], [], [FIRST], [FIRST]];
  assert.equal(restarts(privateData(FIRST, "Opus"), groups), "--RR");
  assert.equal(restarts(privateData(FIRST, "KLVA"), groups), "----");
});

test("only the first program counts, which is the one that is played", () => {
  const [OTHER_VIDEO, OTHER_SOUND] = [0x50, 0x51];
  const map = (video, sound) => [
    ...[0, 0x02, 0xb0, 23, 0, 1, 0xc1, 0, 0, 0xe0, video, 0xf0, 0],
    ...[0x1b, 0xe0, video, 0xf0, 0, ...aac(sound)],
  ];
  const programs = [0, 0, 0xe0, 0x10, 0, 1, 0xe0, 0x20, 0, 2, 0xe0, 0x21];
  const tables = [
    packet(0, [0, 0, 0xb0, 9 + programs.length, 0, 1, 0xc1, 0, 0, ...programs]),
    packet(0x20, map(VIDEO, FIRST)),
    packet(0x21, map(OTHER_VIDEO, OTHER_SOUND)),
  ];
  const filter = new SilenceFilter();
  const marks = [true, true, false, true, true].map((isHeard, nth) => {
    const media = [0, 0.5, 1, 1.5].flatMap((it) => {
      const other = picture(1000 + 2 * nth + it).fill(OTHER_VIDEO, 2, 3);
      const sound = isHeard ? [packet(FIRST)] : [];
      return [...tables, ...sound, picture(2 * nth + it), other, packet(OTHER_SOUND)];
    });
    return filter.apply(Buffer.concat(media), true) ? "R" : "-";
  });
  assert.equal(marks.join(""), "---RR");
});

/** For each second of sound, whether the picture is listed. `pictures` has a K for a keyframe, and a p for another. */
function listed(sound, streamId, pictures) {
  const [filter, entries] = [new SilenceFilter(), [0x1b, 0xe0, VIDEO, 0xf0, 0, ...sound]];
  const marks = [...pictures].map((kind, second) => {
    const media = [...(kind === " " ? [] : [picture(second)]), frame(FIRST, streamId, second)];
    const bytes = Buffer.concat([mapOf(entries), ...media]);
    filter.apply(bytes, kind === "K");
    return bytes[17] === 0x1b ? "+" : "-";
  });
  return marks.join("");
}

test("a picture that has stopped is left out until a keyframe, and slides that are too far apart stay out", () => {
  for (const sound of [
    [aac(FIRST), 0xc0],
    [privateData(FIRST, "Opus"), 0xbd],
  ]) {
    assert.equal(listed(...sound, "K  K  K    K"), "++++++++++++");
    assert.equal(listed(...sound, "Kp        pKp"), "+++++++----++");
    assert.equal(listed(...sound, "K       K       K  K"), "+++++++-++++++-----+");
  }
});

test("slides 4 s apart are shown in Chromium, unless the sound or a B-frame waits for the next", (t) => {
  t.after(() => pretendToBe("Chromium"));
  const isShown = ({ soundsAtOnce = 1, slide = picture }) => {
    const [filter, map] = [new SilenceFilter(), mapOf([0x1b, 0xe0, VIDEO, 0xf0, 0, ...aac(FIRST)])];
    for (let second = 0; second <= 16; second += soundsAtOnce / 2) {
      const sound = Array.from({ length: soundsAtOnce }, (_, nth) => second + nth / 2);
      const slides = second % 4 === 0 ? [slide(second)] : [];
      const media = [...slides, ...sound.map((it) => frame(FIRST, 0xc0, it))];
      filter.apply(Buffer.concat([map, ...media]), slides.length > 0);
    }
    return !filter.isPictureLeftOut;
  };
  const reordered = (second) => {
    const bytes = picture(second + 8);
    bytes.set([0xc0, 10], 11);
    bytes.set(picture(second).subarray(13, 18), 18);
    return bytes;
  };
  assert.deepEqual([{}, { soundsAtOnce: 8 }, { slide: reordered }].map(isShown), [
    true,
    false,
    false,
  ]);
  pretendToBe("Firefox");
  assert(!isShown({}));
});

test("a stream that has only sound is never restarted", () => {
  const [filter, map] = [new SilenceFilter(), mapOf(aac(FIRST))];
  for (let second = 0; second < 20; second++) {
    assert(!filter.apply(Buffer.concat([map, frame(FIRST, 0xc0, second)]), second % 2 === 0));
  }
});

test("slides that are 5 s apart are shown", () => {
  const marks = listed(aac(FIRST), 0xc0, "K    K    K    K    ");
  knownIssue(() => assert(!marks.includes("-")));
});
