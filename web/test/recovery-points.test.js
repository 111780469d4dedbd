import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { RecoveryPoints } from "../src/recovery-points.js";
import { DIST, Origin, scratchFolder } from "./rig/broadcast.js";
import { open, until } from "./rig/browser.js";
import { clipPath } from "./rig/clip.js";
import { knownIssue } from "./rig/known-issue.js";
import { Stage } from "./rig/stage.js";

const ffmpeg = (command, input) =>
  execFileSync("ffmpeg", `-v error ${command}`.split(/\s+/), { input, maxBuffer: 1e8 });

const x264 = (params) =>
  `-c:v libx264 -preset veryfast -threads 1 -g 25 -sc_threshold 0 -x264-params ${params}`;
const SOURCE = "-f lavfi -i testsrc2=size=320x180 -f lavfi -i sine -t 6 -c:a aac";
const OPEN_GOPS = "open-gop=1:b-adapt=0";

/** Each picture's checksum, and whether the decoder was told to forget one that it never had. */
function decode(input) {
  const command = "-v error -threads 1 -i - -an -vsync passthrough -f framemd5 -";
  const { stdout, stderr } = spawnSync("ffmpeg", command.split(" "), { input, encoding: "utf8" });
  return { pictures: stdout.match(/\w{32}$/gm), isUpset: /mmco|exceeds max/.test(stderr) };
}

/** How to write each container, to cut it at its keyframes, and to apply the changes to a cut. */
const CONTAINERS = {
  "MPEG-TS": {
    format: "mpegts -pat_period 99 -sdt_period 99",
    // ffmpeg repeats its tables at each keyframe.
    cuts: (bytes) => placesOf(bytes, "474000", 188).map((at) => Buffer.from(bytes.subarray(at))),
    apply: (bytes) => new RecoveryPoints().applyToTs(bytes),
  },
  CMAF: {
    format: "mp4 -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer",
    cuts: (bytes) =>
      chunksOf(bytes).map((at, _, [first]) =>
        Buffer.concat([bytes.subarray(0, first), bytes.subarray(at)]),
      ),
    apply: (bytes) => {
      const [points, places] = [new RecoveryPoints(), chunksOf(bytes)];
      points.readInit(bytes.subarray(0, places[0]));
      places.forEach((at, nth) => points.applyToChunk(bytes.subarray(at, places[nth + 1])));
    },
  },
};

function placesOf(bytes, hex, alignment) {
  const places = [];
  for (let at = -1; (at = bytes.indexOf(hex, at + 1, "hex")) >= 0;) places.push(at);
  return places.filter((at) => at % alignment === 0);
}

const chunksOf = (bytes) => placesOf(bytes, "6d6f6f66000000106d666864", 1).map((at) => at - 4);

for (const [name, { format, cuts, apply }] of Object.entries(CONTAINERS)) {
  test(`open GOPs in ${name} decode exactly from any keyframe, with no error`, () => {
    for (const more of ["", ":ref=4:weightp=2", ":slices=3:cqm=jvt", ":tff=1"]) {
      const whole = ffmpeg(`${SOURCE} ${x264(OPEN_GOPS + more)} -f ${format} -`);
      const [{ pictures }, later] = [decode(whole), cuts(whole).slice(1, 5)];
      assert(later.map(decode).some((it) => it.isUpset));
      for (const bytes of later) {
        apply(bytes);
        const after = decode(bytes);
        assert.deepEqual(after, {
          pictures: pictures.slice(-after.pictures.length),
          isUpset: false,
        });
      }
    }
  });

  test(`closed GOPs and HEVC in ${name} are left as they are`, () => {
    for (const codec of [x264("b-adapt=0"), "-c:v libx265 -g 25 -x265-params log-level=none"]) {
      for (const bytes of cuts(ffmpeg(`${SOURCE} ${codec} -f ${format} -`))) {
        const before = Buffer.from(bytes);
        apply(bytes);
        assert(bytes.equals(before));
      }
    }
  });
}

test("open GOPs in CAVLC decode from any keyframe with no error", () => {
  const { format, cuts, apply } = CONTAINERS["MPEG-TS"];
  const later = cuts(ffmpeg(`${SOURCE} ${x264(`${OPEN_GOPS}:cabac=0`)} -f ${format} -`)).slice(
    1,
    5,
  );
  later.forEach(apply);
  const upset = later.map(decode).filter((it) => it.isUpset);
  knownIssue(() => assert.equal(upset.length, 0));
});

describe("Chromium starts on a stream that has no IDR picture", () => {
  for (const [params, flags] of [
    [OPEN_GOPS, ["--repackage"]],
    ["intra-refresh=1", []],
  ]) {
    test(`with ${[params, ...flags].join(" ")}`, async (t) => {
      const stage = new Stage(t);
      const whole =
        ffmpeg(`-i ${clipPath(120)} -vf crop=iw:96:0:ih-96,scale=320:96 -c:a copy ${x264(params)}
        -f ${CONTAINERS["MPEG-TS"].format} -`);
      const clip = `${scratchFolder(stage.network)}/clip.ts`;
      writeFileSync(clip, whole.subarray(placesOf(whole, "474000", 188)[1]));
      const origin = await Origin.start(await stage.host(), undefined, ["--page", DIST, ...flags]);
      const page = await open(await stage.profile(), `http://${origin.host.ip}:7350/`);
      const command = `-v fatal -re -i ${clip} -c copy -f mpegts -`;
      const stdio = ["ignore", origin.process.stdin, "inherit"];
      origin.host.spawn("ffmpeg", command.split(" "), { stdio });
      const rises = ({ frame }, nth, all) => nth === 0 || frame > all[nth - 1].frame;
      await until(page, ({ sightings: all }) => all.length >= 20 && all.slice(-15).every(rises));
      assert.equal(page.errors, undefined);
    });
  }
});
