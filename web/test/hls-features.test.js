// The loader for hls.js, in Chromium and Firefox: what the site's player could do, it still can.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync } from "node:fs";
import { describe, test } from "node:test";
import { scratchFolder } from "./rig/broadcast.js";
import { FRAMES_PER_S, clipPath, loadClip } from "./rig/clip.js";
import { ffmpeg, lowLatency, makeKey, shaka } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { addSwarm, inBothBrowsers } from "./rig/hls/viewer.js";
import { Stage } from "./rig/stage.js";

const frames = loadClip(120);
/** The ad is the clip's last seconds, and takes the place of every segment whose number ends in 7. */
const AD_SECOND = 116;

describe("segments", { concurrency: true }, () => {
  test("Shaka Packager's MP4 keeps its captions, its languages and its past", async (t) => {
    const stage = new Stage(t);
    const service = await HlsService.start(await stage.host(), frames, shaka, { seconds: 2 });
    const { watch } = await addSwarm(stage, service);
    await service.at(8);
    await inBothBrowsers(watch, {}, async (viewer) => {
      // The viewer's address has a token, so it checks 1 kB of what the swarm brings.
      const loaded = () => service.requests().filter((it) => it.status !== 206 || it.bytes > 1024);
      const asked = (track) =>
        loaded().filter(({ uri }) => uri.includes(`${viewer.name}/live/${track}/`));
      const isFromSwarm = (track) => (load) =>
        load.loaded.includes(`/${track}/`) &&
        !asked(track).some(({ uri }) => load.loaded.endsWith(uri));
      await viewer.until(() => ["video", "en"].every((it) => viewer.loads.some(isFromSwarm(it))));

      viewer.order("hls.subtitleTrack = 0; hls.audioTrack = 1");
      await viewer.until(({ caption }) => /^Second \d+$/.test(caption));
      await viewer.until(() => viewer.loads.filter((it) => it.loaded.includes("/fr/")).length > 3);
      await viewer.expectSaving(0.9);
      viewer.expectNoHarm();

      const live = viewer.now.frame;
      viewer.order("video.currentTime = 0.5");
      await viewer.until(({ frame }) => frame > FRAMES_PER_S && frame < 4 * FRAMES_PER_S);
      viewer.order("video.currentTime = hls.liveSyncPosition");
      await viewer.until(({ frame }) => frame > live);
      await viewer.expectSaving(0.9);
      viewer.expectNoHarm();
    });
  });

  test("ffmpeg's MPEG-TS keeps its AES-128 and its ads, and the swarm needs a ticket", async (t) => {
    const stage = new Stage(t);
    const root = scratchFolder(stage.network);
    ["live", "ads"].forEach((folder) => mkdirSync(`${root}/${folder}`));
    const keyInfo = makeKey(`${root}/live`);
    const cut = `-v error -ss ${AD_SECOND} -i ${clipPath(120)} -t 2 -c copy -f hls -hls_time 2
      -hls_key_info_file ${keyInfo} ${root}/ads/ad.m3u8`;
    execFileSync("ffmpeg", cut.split(/\s+/));
    // Only viewers get the ad, and it has the same file name as the segment that it replaces.
    const stitch = (name) => {
      copyFileSync(`${root}/ads/ad0.ts`, `${root}/ads/${name}`);
      const [line, jump] = ["#EXTINF:2.000000,\\n", "#EXT-X-DISCONTINUITY"];
      return `sub_filter "${line}${name}" "${jump}\\n${line}\${ads}${name}\\n${jump}";`;
    };
    const nginx = `if ($token) { set $ads /ads/; }
      ${[7, 17, 27, 37, 47].map((number) => stitch(`v0-${number}.ts`)).join("\n")}`;
    const options = { seconds: 2, root, keyInfo, nginx };
    const service = await HlsService.start(await stage.host(), frames, ffmpeg, options);
    const { origin, watch } = await addSwarm(stage, service, ["--require-tickets"]);
    await service.at(8);
    const settings = () => ({ options: { ticket: origin.run("ticket").split("ticket=")[1] } });
    const paying = inBothBrowsers(watch, settings, async (viewer) => {
      await viewer.expectSaving(0.9);
      const isAd = ({ frame }) => frame >= AD_SECOND * FRAMES_PER_S;
      await viewer.until(isAd);
      await viewer.until((look) => !isAd(look));
      await viewer.expectSaving(0.4);
      viewer.expectNoHarm();
    });
    const unpaid = watch("Chromium").then(async (viewer) => {
      await viewer.until(({ state }) => state === "ticket-missing");
      await viewer.expectPlay(4);
      assert.equal(viewer.now.received, 0);
      viewer.expectNoHarm();
    });
    await Promise.all([paying, unpaid]);
  });
});

test("low-latency parts come from the swarm, as their playlist slides", async (t) => {
  const stage = new Stage(t);
  const options = { seconds: 1, listed: 3 };
  const service = await HlsService.start(await stage.host(), frames, lowLatency, options);
  const { watch } = await addSwarm(stage, service);
  await service.at(6);
  await inBothBrowsers(watch, { config: { liveSyncDuration: 5 } }, async (viewer) => {
    // The first segment is dropped at 16 s.
    await service.at(18);
    await viewer.expectSaving(2);
    assert.match(viewer.loads.at(-1).loaded, /\/\d+\.\d\.m4s/);
    viewer.expectNoHarm();
  });
});
