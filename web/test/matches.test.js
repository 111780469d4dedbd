import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { open, read, until } from "./rig/browser.js";
import { serve } from "./rig/matches.js";
import { here } from "./rig/network.js";
import { MONITORING, Prometheus } from "./rig/prometheus.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const DASHBOARD_TOKEN = "0123456789abcdef";
const TITLE = `City <img src=x onerror="document.title='run'"> & United`;

test("a fan with a season ticket goes from match to match, and is told how each stands", async (t) => {
  const stage = new Stage(t);
  const flags = `--cap 20Mbit --dashboard 0.0.0.0:7390 --dashboard-token ${DASHBOARD_TOKEN}`;
  const host = await stage.host();
  const { stream, publish } = await serve(host, flags);
  const add = (...words) => stream("add", ...words, "--tickets", "--competition", "league");
  const [derby, cup] = [await add("derby", "--title", TITLE), await add("cup")];
  await add("rehearsal", "--unlisted");
  const { page: front } = await stream("ticket", "--competition", "league");

  const page = await stage.visit(front);
  const listed = () => page.getByRole("listitem").allTextContents();
  assert.deepEqual(await listed(), ["cup Not begun", `${TITLE} Not begun`]);
  await page.getByRole("link", { name: "City" }).click();
  await expectState(page, "not-started", "The broadcast isn’t on air");
  assert.equal(await page.title(), TITLE);
  const encoders = [derby, cup].map(publish);
  await expectMotion(page);
  // It is alone, so what it has not fetched has come by WebRTC, through the port that both share.
  await until(page, ({ received, fetched }) => received - fetched > 500_000);

  const dashboard = await open(await stage.profile(), `http://${host.ip}:7390/`);
  for (const token of ["wrong", DASHBOARD_TOKEN]) {
    await dashboard.getByLabel("token").fill(token);
    await dashboard.getByRole("button").click();
    if (token === "wrong") await dashboard.getByText("That is not the token").waitFor();
  }
  await dashboard.getByRole("row", { name: `${TITLE} Live 1` }).waitFor();
  assert.match(await dashboard.locator("#headlines").innerText(), /Watching\s+1\s.*Money saved/s);
  await dashboard.screenshot({ path: here("../../../reports/browser/matches.png") });
  await dashboard.getByRole("link", { name: "City" }).click();
  await dashboard.getByText("Frozen pictures").first().waitFor();
  await dashboard.getByRole("heading", { name: TITLE }).waitFor();

  const downloads = [];
  page.on("request", (request) => downloads.push(new URL(request.url()).pathname));
  await page.getByRole("link", { name: "All matches" }).click();
  await page.getByRole("link", { name: "cup Live" }).click();
  await expectMotion(page);
  assert(downloads.includes("/swarmcast.js") && !downloads.includes("/cup/swarmcast.js"));

  encoders[1].kill("SIGKILL");
  const killed = Date.now();
  await page.getByText("The broadcast is interrupted", { exact: true }).waitFor();
  const last = (await read(page)).sightings.at(-1).frame;
  const returned = publish(cup);
  // Its frames are numbered from the start again. They push out those that the decoder still holds.
  const isNew = ({ at, frame }, nth, all) => at > killed && frame < all[nth - 1].frame;
  const { sightings } = await until(page, (it) => it.state === "live" && it.sightings.some(isNew));
  const old = sightings.slice(0, sightings.findIndex(isNew));
  assert(old.at(-1).frame >= last && old.at(-1).at < killed + 8000);
  await page.evaluate(`sightings.splice(0, ${old.length})`);
  await expectMotion(page);
  returned.kill("SIGKILL");
  await expectState(page, "interrupted", "The broadcast is interrupted");
  await stream("end", "cup");
  await expectState(page, "ended", "The broadcast has ended");
  assert.equal((await read(page)).state, "ended");
  await page.reload();
  await page.getByText("This match is over").waitFor();

  await dashboard.getByRole("link", { name: "All matches" }).click();
  await dashboard.getByRole("link", { name: "cup" }).click();
  await dashboard.locator("#state", { hasText: "Over" }).waitFor({ timeout: 90_000 });
  assert.match(await dashboard.locator("#headlines").innerText(), /Watching\s+0\s.*at once\s+\d/s);
  assert.equal(await dashboard.locator("#warnings li").count(), 0);
  await dashboard.locator("#past").waitFor();
  assert(await dashboard.locator("#frozen svg").isVisible());

  await page.goto(new URL("/cpu/", page.url()).href);
  await page.getByRole("link", { name: "See what is on" }).click();
  await page.getByRole("link", { name: "cup Over" }).waitFor();
});

test("Prometheus has every figure of the matches' dashboard, and names a match that is interrupted", async (t) => {
  const stage = new Stage(t);
  const host = await stage.host();
  const flags = `--cap 20Mbit --edge http://${host.ip}:8080 --edge-budget 100Mbit`;
  const { stream, publish } = await serve(host, flags);
  const prometheus = new Prometheus(host);
  const [derby, cup] = [await stream("add", "derby"), await stream("add", "cup")];
  await stream("add", "final");
  const encoders = [derby, cup].map(publish);
  await expectMotion(await stage.visit(derby.page));
  await prometheus.until('swarmcast_stream_state{stream="cup",state="live"}');
  encoders[1].kill("SIGKILL");

  const grafana = JSON.parse(readFileSync(`${MONITORING}/grafana/dashboards/matches.json`));
  for (const { expr } of grafana.panels.flatMap((panel) => panel.targets))
    await prometheus.until(expr);
  await prometheus.until('ALERTS{alertname="MatchInterrupted",alertstate="firing"}');
  const names = 'alertname=~"MatchInterrupted|NotBroadcasting"';
  const alerts = await prometheus.query(`ALERTS{${names},alertstate="firing"}`);
  assert.deepEqual(
    alerts.map((it) => it.stream),
    ["cup"],
  );
});
