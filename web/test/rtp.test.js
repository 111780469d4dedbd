// RTP between browsers, and the data channel that stands in for it. Each origin here can send less
// than two streams, so whoever else plays is fed by a browser.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { longestFreeze } from "./rig/reporting.js";
import { Stage, expectMotion } from "./rig/stage.js";

const SAFARI =
  "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.0 Safari/605.1.15";
/** About two seconds of the stream. */
const PACKETS = 400;
/** About 25 seconds of it. */
const GENERATIONS = 200;

/** Waits until `host` has sent video in packets of one `kind`. Returns how many of each it sent meanwhile. */
async function sendsVideoAs(kind, host) {
  const count = async () => {
    const { kinds } = await host.traffic();
    return { rtp: kinds["video rtp"]?.[0] ?? 0, channel: kinds.video?.[0] ?? 0 };
  };
  for (const [before, began] = [await count(), Date.now()]; ; await sleep(100)) {
    const { rtp, channel } = await count();
    const sent = { rtp: rtp - before.rtp, channel: channel - before.channel };
    if (sent[kind] >= PACKETS) return sent;
    assert(Date.now() - began < 90_000, `no video by ${kind}: ${JSON.stringify(sent)}`);
  }
}

/** The same, until that is all but the only way that it sends video. */
async function settlesOn(kind, host) {
  for (let round = 0; ; round++) {
    const { rtp, channel } = await sendsVideoAs(kind, host);
    if (Math.min(rtp, channel) < PACKETS / 20) return;
    assert(round < 10, `still ${rtp} packets by RTP and ${channel} by channel`);
  }
}

async function expectNoGap(t, page, during) {
  const [{ skipped }, began] = [await read(page), Date.now()];
  await during();
  const after = await expectMotion(page);
  const freeze = longestFreeze(after.sightings, began);
  t.diagnostic(`the picture stood still for ${freeze} ms at most`);
  assert.equal(after.skipped, skipped, "nothing is skipped");
  assert(freeze < 2000, `${freeze} ms`);
}

async function broadcast(t, link = {}, ...flags) {
  const stage = new Stage(t);
  const origin = await stage.origin("--cap", "4Mbit", ...flags);
  const url = `${await stage.site()}/#${origin.link}`;
  const watch = async (profile) => {
    const page = Object.assign(await open(profile, url), { host: profile.host });
    await expectMotion(page);
    return page;
  };
  /** It does not upload, so it cannot take the giver's place at the origin. */
  const newTaker = async (options) => {
    const profile = await stage.profile({}, options);
    await profile.addInitScript(() => localStorage.setItem("swarmcast-upload", "0"));
    return profile;
  };
  return { stage, origin, watch, giver: await watch(await stage.profile(link)), newTaker };
}

/** Runs in the page. Each reply of a tracker's reaches it `delayMs` late, as on a busy machine. */
function delayReplies(delayMs) {
  const { fetch } = window;
  window.fetch = async (url, options) => {
    const reply = await fetch(url, options);
    if (options?.method === "POST") await new Promise((resolve) => setTimeout(resolve, delayMs));
    return reply;
  };
}

describe("RTP and its fallback", { concurrency: true }, () => {
  test("a link whose RTP fails goes on by its channel with no gap, and comes back", async (t) => {
    const { origin, watch, giver, newTaker } = await broadcast(t);
    const taker = await watch(await newTaker());
    await settlesOn("rtp", giver.host);
    await expectNoGap(t, taker, async () => {
      await giver.host.block("video rtp");
      await settlesOn("channel", giver.host);
      await giver.host.block();
      await settlesOn("rtp", giver.host);
      await Promise.all([giver, taker].map(({ host }) => host.block("video rtp", "small rtp")));
      await settlesOn("channel", giver.host);
    });
    await expectNoGap(t, giver, async () => {
      await origin.host.block("video rtp", "small rtp");
      await settlesOn("channel", origin.host);
    });

    await taker.close();
    const newcomer = await watch(await newTaker());
    await settlesOn("channel", giver.host);
    assert.equal((await expectMotion(newcomer)).receivedByRtp, 0);
  });

  test("a viewer with 150 kbit/s of uplink plays 99% of the stream, at 5% loss", async (t) => {
    const { stage, watch } = await broadcast(t, { loss: 0.05 });
    const thin = await watch(await stage.profile({ kbps: 150, delay_ms: 25, loss: 0.05 }));
    const before = await read(thin);
    const due = ({ played, skipped }) => played + skipped - before.played - before.skipped;
    const { skipped } = await until(thin, (seen) => due(seen) >= GENERATIONS);
    assert(skipped - before.skipped <= GENERATIONS / 100, `it skipped ${skipped - before.skipped}`);
  });

  test("an untested browser keeps to channels, and the broadcaster changes that on air", async (t) => {
    const config = `${scratchFolder(new Stage(t).network)}/origin.toml`;
    const configure = (rtp) => writeFileSync(config, `[origin]\nrtp = "${rtp}"\n`);
    configure("tested");
    const { origin, watch, giver, newTaker } = await broadcast(t, {}, "--config", config);
    const safari = await newTaker({ userAgent: SAFARI });
    // Like an iPad's Safari, it is known by its orientation, and cannot make frames on demand.
    await safari.addInitScript("delete window.MediaStreamTrackGenerator; window.orientation = 0");
    const first = await watch(safari);
    await settlesOn("channel", giver.host);
    assert.equal((await read(first)).receivedByRtp, 0);

    configure("all");
    await until(giver, () => origin.process.log.some((it) => /every browser/.test(it)));
    await first.close();
    await safari.addInitScript(delayReplies, 80);
    const second = await watch(safari);
    await settlesOn("rtp", giver.host);

    await expectNoGap(t, second, async () => {
      configure("off");
      await Promise.all([giver, origin].map(({ host }) => settlesOn("channel", host)));
    });
    await second.close();
    const tested = await newTaker();
    await tested.addInitScript(() => {
      RTCPeerConnection.prototype.addTransceiver = () => reportError(new Error("it tried RTP"));
    });
    await watch(tested);
  });
});
