// What real tabs show, as the origin's dashboard and a real Prometheus tell it.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { start } from "./rig/broadcast.js";
import { launch, newProfile, open, read } from "./rig/browser.js";
import { ageOf } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { MONITORING, Prometheus } from "./rig/prometheus.js";
import { Stage, expectMotion } from "./rig/stage.js";

const firing = (name) => `ALERTS{alertname="${name}",alertstate="firing"}`;

async function photograph(page, name) {
  const folder = here("../../../reports/browser");
  mkdirSync(folder, { recursive: true });
  await page.screenshot({ path: `${folder}/dashboard-${name}.png`, fullPage: true });
}

/** The video element stops for good, while the tab goes on receiving and forwarding. */
const freeze = (page) =>
  page.evaluate(() => {
    const { shadowRoot } = document.querySelector("swarmcast-player");
    const video = shadowRoot.querySelector("video");
    // The player must not hear of it, or it would take this for its viewer's own pause.
    shadowRoot.addEventListener("pause", (event) => event.stopPropagation(), { capture: true });
    video.play = async () => {};
    video.pause();
  });

/** Runs in the page, whose player then finds that it cannot decode the stream. */
function refuseCodecs() {
  const { addSourceBuffer } = MediaSource.prototype;
  MediaSource.prototype.addSourceBuffer = function () {
    return addSourceBuffer.call(this, 'video/mp4; codecs="none"');
  };
}

test("a picture that freezes while its video still arrives raises an alert", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--edge", "http://198.18.99.2", "--edge-budget", "1kbit");
  const prometheus = new Prometheus(origin.host);
  const url = `${await stage.site()}/#${origin.link}`;
  const viewport = { width: 1280, height: 800 };
  const operator = await newProfile(await launch(origin.host), { viewport });
  const dashboard = await open(operator, "http://127.0.0.1:7390/");
  await start(await stage.host(), ["watch", origin.link]);
  const tabs = [await stage.visit(url), await stage.visit(url)];
  const seen = await Promise.all(tabs.map(expectMotion));

  const total = async (name) => (await prometheus.until(`sum(${name}{client="browser"})`))[0].value;
  await prometheus.until("swarmcast_playing_ratio == 1 and swarmcast_sampled_viewers == 3");
  const wait = (await total("swarmcast_first_picture_seconds_sum")) / 2;
  const trueWait = seen.reduce((sum, it) => sum + (it.sightings[0].at - it.playerAt) / 2000, 0);
  const [{ value: age }] = await prometheus.until("swarmcast_picture_age_p95_seconds");
  const { sightings } = await read(tabs[0]);
  const trueAge = ageOf(sightings.at(-1), origin.began);
  t.diagnostic(
    `first picture ${wait} s, on screen ${trueWait}; age ${age} s, on screen ${trueAge}`,
  );
  assert(Math.abs(wait - trueWait) < 1 && Math.abs(age - trueAge) < 2);
  assert.deepEqual(await prometheus.query(firing("PicturesFrozen")), []);
  assert.deepEqual(await prometheus.query(firing("NotBroadcasting")), []);
  await photograph(dashboard, "healthy");

  const frozenAt = Date.now();
  await freeze(tabs[0]);
  const hopeless = await stage.profile();
  await hopeless.addInitScript(refuseCodecs);
  await open(hopeless, url);
  await dashboard.getByText("Video reaches them, but players do not show it").waitFor();
  const warnedAt = Date.now();
  await prometheus.until(firing("PicturesFrozen"));
  t.diagnostic(`warned after ${warnedAt - frozenAt} ms, alert after ${Date.now() - frozenAt} ms`);
  await prometheus.until(
    'swarmcast_viewing_seconds_total{state="player_stalled",client="browser"}',
  );
  await prometheus.until('swarmcast_failed_starts_total{state="undecodable",client="browser"}');
  await prometheus.until("swarmcast_on_time_ratio > 0.99");
  await photograph(dashboard, "frozen");

  const grafana = JSON.parse(readFileSync(`${MONITORING}/grafana/dashboards/swarmcast.json`));
  for (const { expr } of grafana.panels.flatMap((panel) => panel.targets)) {
    await prometheus.until(
      expr
        .replaceAll("$by", "nat")
        .replaceAll("$__rate_interval", "1m")
        .replaceAll("$stream", ".*"),
    );
  }

  // The configuration names a standby too, which this broadcast lacks.
  await prometheus.until(firing("ServerDown"));
  await origin.crash();
  await prometheus.until(firing("NotBroadcasting"));
});
