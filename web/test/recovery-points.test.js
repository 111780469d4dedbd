import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { describe, test } from "node:test";
import { RecoveryPoints } from "../src/recovery-points.js";
import { DIST, Origin, scratchFolder } from "./rig/broadcast.js";
import { launch, newProfile, open, until } from "./rig/browser.js";
import { RECENT_FFMPEG, clipPath } from "./rig/clip.js";
import { SHAKA } from "./rig/hls/packagers.js";
import { pretendToBe } from "./rig/pretend.js";
import { Stage } from "./rig/stage.js";

const ffmpeg = (command, input) =>
  execFileSync("ffmpeg", `-v error ${command}`.split(/\s+/), { input, maxBuffer: 1e8 });

const x264 = (params) =>
  `-c:v libx264 -preset veryfast -threads 1 -g 25 -sc_threshold 0 -x264-params ${params}`;
const SOURCE = "-f lavfi -i testsrc2=size=320x180 -f lavfi -i sine -t 6 -c:a aac";
const OPEN_GOPS = "open-gop=1:b-adapt=0";

/** Each picture's checksum, and whether the decoder was told to forget one that it never had. */
function decode(input, options = "") {
  const command = `-v error -threads 1 ${options} -i - -an -vsync passthrough -f framemd5 -`;
  const { stdout, stderr } = spawnSync("ffmpeg", command.split(/ +/), { input, encoding: "utf8" });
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
    for (const more of [
      "",
      ":ref=4:weightp=2",
      ":slices=3:cqm=jvt",
      ":tff=1",
      ":cabac=0:slices=2",
    ]) {
      const whole = ffmpeg(`${SOURCE} ${x264(OPEN_GOPS + more)} -f ${format} -`);
      const [{ pictures }, later] = [decode(whole), cuts(whole).slice(1, 5)];
      assert(later.some((it) => decode(it).isUpset));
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

  test(`so do those in CAVLC whose macroblocks are partly uncompressed, in ${name}`, () => {
    const noisyStrip =
      "-vf split[a][b];[a]crop=48:96:0:0,noise=alls=100:allf=t[n];[b][n]overlay=96:48";
    for (const more of ["", ":slices=3:ref=4:partitions=all", ":8x8dct=0:ref=2:b-pyramid=0"]) {
      const codec = x264(`${OPEN_GOPS}:cabac=0:psy=0:subme=7:qp=6${more}`);
      const whole = ffmpeg(`${SOURCE} ${noisyStrip} ${codec} -f ${format} -`);
      const [{ pictures }, later] = [decode(whole), cuts(whole).slice(1, 5)];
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

test("open GOPs in CAVLC decode exactly if they are interlaced, deep, grey or 4:2:2", () => {
  const { format, cuts, apply } = CONTAINERS["MPEG-TS"];
  // Moving fields make MBAFF mix both kinds of pair, and noise is left uncompressed.
  const source = `-f lavfi -i testsrc2=size=320x96:rate=50 -t 3 -vf
    tinterlace,split[a][b];[a]crop=48:96:0:0,noise=alls=100:allf=t[n];[b][n]overlay=96:48`;
  for (const [pixels, more] of [
    ["yuv420p", "qp=6:tff=1:slices=2"],
    ["yuv420p", "qp=30:tff=1"],
    ["yuv420p10le", "qp=6"],
    ["yuv422p", "qp=24"],
    ["yuv422p10le", "qp=6:tff=1"],
    ["gray", "qp=6"],
  ]) {
    const codec = x264(`${OPEN_GOPS}:cabac=0:psy=0:subme=7:ref=3:partitions=all:${more}`);
    const whole = ffmpeg(`${source} -pix_fmt ${pixels} ${codec} -f ${format} -`);
    const [{ pictures }, later] = [decode(whole), cuts(whole).slice(1)];
    assert(later.some((it) => decode(it).isUpset));
    for (const bytes of later) {
      apply(bytes);
      const after = decode(bytes);
      const expected = { pictures: pictures.slice(-after.pictures.length), isUpset: false };
      assert.deepEqual(after, expected, `${pixels} ${more}`);
    }
  }
});

test("a slice in CAVLC is changed whole, wherever a generation ends", () => {
  const { format, cuts, apply } = CONTAINERS["MPEG-TS"];
  const cut = cuts(ffmpeg(`${SOURCE} ${x264(`${OPEN_GOPS}:cabac=0`)} -f ${format} -`))[1];
  const expected = Buffer.from(cut);
  apply(expected);
  assert(!expected.equals(cut));
  for (const length of [188, 7 * 188, 40 * 188]) {
    const [points, ready] = [new RecoveryPoints(), []];
    // The parameter sets are read from the first generation, which has the keyframe's start.
    for (let [at, end] = [0, 20 * 188]; at < cut.length; [at, end] = [end, end + length])
      ready.push(points.applyToTs(new Uint8Array(cut.subarray(at, end))));
    assert(Buffer.concat(ready).equals(expected), `in pieces of ${length}`);
  }
});

const KEY = "00112233445566778899aabbccddeeff";
const decrypt = (bytes) => decode(bytes, `-decryption_key ${KEY}`);

/** Video in CMAF from Shaka Packager, which leaves slice headers in the clear. */
function encrypted(params, scheme) {
  const cwd = mkdtempSync(`${tmpdir()}/encrypted-`);
  try {
    ffmpeg(`${SOURCE} ${x264(params)} ${cwd}/clear.mp4`);
    const command = `in=clear.mp4,stream=video,output=out.mp4 --segment_duration 1 --clear_lead 0
      --enable_raw_key_encryption --keys key_id=${KEY}:key=${KEY} --protection_scheme ${scheme}`;
    execFileSync(SHAKA, command.split(/\s+/), { cwd, stdio: "ignore" });
    const whole = readFileSync(`${cwd}/out.mp4`);
    const index = whole.indexOf("sidx") - 4;
    return Buffer.concat([whole.subarray(0, index), whole.subarray(chunksOf(whole)[0])]);
  } finally {
    rmSync(cwd, { recursive: true });
  }
}

test("encrypted open GOPs decode exactly from any keyframe, with no error", () => {
  for (const scheme of ["cenc", "cbcs"]) {
    const whole = encrypted(`${OPEN_GOPS}:slices=2`, scheme);
    const [{ pictures }, later] = [decrypt(whole), CONTAINERS.CMAF.cuts(whole).slice(1, 5)];
    assert(pictures.length === 150 && later.some((it) => decrypt(it).isUpset));
    for (const bytes of later) {
      CONTAINERS.CMAF.apply(bytes);
      const after = decrypt(bytes);
      assert.deepEqual(after, { pictures: pictures.slice(-after.pictures.length), isUpset: false });
    }
  }
});

test("encrypted intra refresh has one byte changed at each keyframe, and no picture", () => {
  const before = encrypted("intra-refresh=1", "cenc");
  const after = Buffer.from(before);
  CONTAINERS.CMAF.apply(after);
  const changed = after.filter((byte, at) => byte !== before[at]);
  assert.equal(changed.length, chunksOf(before).length - 1);
  assert.deepEqual(decrypt(after), decrypt(before));
});

test("Chromium plays encrypted video from a keyframe that is not an IDR picture", async (t) => {
  const stage = new Stage(t);
  const folder = scratchFolder(stage.network);
  writeFileSync(`${folder}/index.html`, "<video id=video muted></video>");
  const site = await stage.site(folder);
  const secure = [`--unsafely-treat-insecure-origin-as-secure=${site}`];
  const profile = await newProfile(await launch(await stage.host(), secure));
  pretendToBe("Chromium");
  t.after(() => pretendToBe("Firefox"));
  for (const [params, scheme] of [
    [OPEN_GOPS, "cenc"],
    [OPEN_GOPS, "cbcs"],
    ["intra-refresh=1", "cenc"],
  ]) {
    const [whole, page] = [encrypted(params, scheme), await open(profile, site)];
    const points = new RecoveryPoints();
    const places = chunksOf(whole);
    const init = whole.subarray(0, places[0]);
    points.readInit(init);
    const chunks = [1, 2].map((it) =>
      points.applyToChunk(whole.subarray(places[it], places[it + 1])),
    );
    const parts = [init, ...chunks].map((it) => [...it]);
    const key = Buffer.from(KEY, "hex").toString("base64url");
    assert.equal(await page.evaluate(playToTheEnd, { parts, key }), "ended", `${params} ${scheme}`);
  }
});

/** Runs in a page. */
async function playToTheEnd({ parts, key }) {
  const contentType = 'video/mp4; codecs="avc1.64000d"';
  const next = (target, name) => new Promise((done) => target.addEventListener(name, done));
  const json = (it) => new TextEncoder().encode(JSON.stringify(it));
  const access = await navigator.requestMediaKeySystemAccess("org.w3.clearkey", [
    { initDataTypes: ["keyids"], videoCapabilities: [{ contentType }] },
  ]);
  await video.setMediaKeys(await access.createMediaKeys());
  const [session, source] = [video.mediaKeys.createSession(), new MediaSource()];
  await session.generateRequest("keyids", json({ kids: [key] }));
  await session.update(json({ keys: [{ kty: "oct", kid: key, k: key }] }));
  video.src = URL.createObjectURL(source);
  await next(source, "sourceopen");
  const buffer = source.addSourceBuffer(contentType);
  const outcome = Promise.race([next(video, "ended"), next(video, "error")]);
  for (const part of parts) {
    buffer.appendBuffer(Uint8Array.from(part));
    await next(buffer, "updateend");
  }
  if (buffer.buffered.length === 0) return "nothing was buffered";
  source.endOfStream();
  video.currentTime = buffer.buffered.start(0);
  video.play().catch(() => {});
  return (await outcome).type;
}

test("open GOPs whose changes would touch encrypted bytes are left as they are", () => {
  const { format, cuts, apply } = CONTAINERS.CMAF;
  const hiddenHeaders = `-v error ${SOURCE} -an ${x264(OPEN_GOPS)} -encryption_scheme cenc-aes-ctr
    -encryption_key ${KEY} -encryption_kid ${KEY} -f ${format} -`;
  const upset = [
    encrypted(`${OPEN_GOPS}:cabac=0`, "cenc"),
    execFileSync(RECENT_FFMPEG, hiddenHeaders.split(/\s+/), { maxBuffer: 1e8 }),
  ].map((whole) =>
    cuts(whole)
      .slice(1, 5)
      .some((before) => {
        const after = Buffer.from(before);
        apply(after);
        assert(after.equals(before));
        return decrypt(after).isUpset;
      }),
  );
  // Each would have needed a change.
  assert.deepEqual(upset, [true, true]);
});

describe("Chromium starts on a stream that has no IDR picture", () => {
  for (const [params, flags] of [
    [OPEN_GOPS, ["--repackage"]],
    [`${OPEN_GOPS}:cabac=0:tff=1`, ["--repackage"]],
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
