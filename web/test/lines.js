// `make browser-lines`: a browser that forwards by RTP on a household's line, which the kernel shapes.
// The browser adds no congestion control to RTP, so only ours protects the household.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, startSite } from "./rig/broadcast.js";
import { launch, newProfile, open, read } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { KernelInternet } from "./rig/kernel-nat.js";
import { Processes } from "./rig/network.js";
import { expectMotion } from "./rig/stage.js";

const UPLINK_BPS = 5e6;
const SLOWED_BPS = 1.5e6;
const TAKERS = 3;
const offered = readFileSync("/proc/sys/net/ipv4/tcp_available_congestion_control", "utf8");
const CONTROLS = ["cubic", "bbr"].filter((it) => offered.includes(it));

/** The bit/s that an upload delivers. */
async function transfer(home, server, control, seconds) {
  server.spawn("iperf3", ["--server", "--one-off"], { stdio: "ignore" });
  await sleep(500);
  const client = home.spawn("iperf3", ["-J", "-c", server.ip, "-C", control, "-t", `${seconds}`]);
  return JSON.parse(await text(client.stdout)).end.sum_received.bits_per_second;
}

/** What the uplink sends in the next `seconds`, the share that it drops, and its mean queue in bytes. */
async function measure(home, seconds) {
  const [samples, began] = [[home.uplinkCounts()], Date.now()];
  while (Date.now() - began < 1000 * seconds)
    samples.push(await sleep(200).then(home.uplinkCounts));
  const gain = (name) => samples.at(-1)[name] - samples[0][name];
  return {
    bps: (8000 * gain("bytes")) / (Date.now() - began),
    dropped: gain("drops") / (gain("packets") + gain("drops")),
    queued: samples.reduce((sum, { backlog }) => sum + backlog, 0) / samples.length,
  };
}

/** With over half of the line in use already, an upload cannot have half unless the browser yields. */
async function untilLineIsBusy(home) {
  for (let tries = 0; ; tries++) {
    const { bps } = await measure(home, 2);
    if (bps > 0.56 * UPLINK_BPS) return bps;
    assert(tries < 40, `it forwards only ${bps} bit/s`);
  }
}

const mbit = (bps) => `${(bps / 1e6).toFixed(2)} Mbit/s`;

/** A broadcast in which one browser feeds others from behind `queue`. */
async function forwardFrom(t, queue, beforehand = async () => {}) {
  const processes = new Processes();
  t.after(() => processes.close());
  const internet = await KernelInternet.start(processes, 0);
  const [home, server] = [await internet.home("cone"), await internet.server()];
  home.shapeUplink(UPLINK_BPS, queue);
  await beforehand(home, server);

  const origin = await Origin.start(await internet.server(), loadClip(300), ["--cap", "8Mbit"]);
  const url = `${(await startSite(server, DIST)).url}/#${origin.link}`;
  const giver = await open(await newProfile(await launch(home)), url);
  await expectMotion(giver);
  const takers = [];
  while (takers.length < TAKERS) {
    const profile = await newProfile(await launch(await internet.home("cone")));
    await profile.addInitScript(() => localStorage.setItem("swarmcast-upload", "0"));
    takers.push(await open(profile, url));
  }
  const expectItPlayed = async () => {
    const [{ forwarded, played, skipped }, ...others] = await Promise.all(
      [giver, ...takers].map(read),
    );
    assert(played >= 99 * skipped, `it played ${played} generations and skipped ${skipped}`);
    const byRtp = others.reduce((sum, it) => sum + it.receivedByRtp, 0);
    assert(byRtp > 0.9 * forwarded, `${byRtp} of ${forwarded} bytes went by RTP`);
  };
  return { home, server, before: await untilLineIsBusy(home), expectItPlayed };
}

// Each has a broadcast of its own, since a browser that has yielded once is quicker to again.
for (const queue of ["400ms", "20ms"]) {
  for (const control of CONTROLS) {
    test(`behind a queue of ${queue}, ${control} keeps half its rate`, async (t) => {
      let alone;
      const timeAlone = async (...ends) => (alone = await transfer(...ends, control, 4));
      const { home, server, before, expectItPlayed } = await forwardFrom(t, queue, timeAlone);
      const share = (await transfer(home, server, control, 15)) / alone;
      t.diagnostic(`beside ${mbit(before)}, ${control} kept ${share.toFixed(2)} of its rate`);
      assert(share >= 0.5, `${control} kept ${share}`);
      await untilLineIsBusy(home);
      await expectItPlayed();
    });
  }

  test(`behind a queue of ${queue}, a browser backs off when its line slows`, async (t) => {
    const { home, before, expectItPlayed } = await forwardFrom(t, queue);
    home.shapeUplink(SLOWED_BPS, queue);
    const [first, later] = [await measure(home, 4), await measure(home, 10)];
    const queuedMs = ({ queued }) => Math.round((8000 * queued) / SLOWED_BPS);
    const told = (line) =>
      `${mbit(line.bps)} (${(100 * line.dropped).toFixed(1)}% dropped, ${queuedMs(line)} ms queued)`;
    t.diagnostic(`from ${mbit(before)} it slowed to ${told(first)}, and then ${told(later)}`);
    assert(later.dropped < 0.05 && queuedMs(later) < 100, told(later));
    await expectItPlayed();
  });
}
