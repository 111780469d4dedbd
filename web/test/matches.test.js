import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { DIST, SWARMCAST, scratchFolder, start } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { loadClip, playClip } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { eventually } from "./rig/polling.js";
import { Stage, expectMotion, expectState } from "./rig/stage.js";

const DASHBOARD_TOKEN = "0123456789abcdef";
const TITLE = `City <img src=x onerror="document.title='run'"> & United`;

/** `swarmcast serve` over HTTPS, with a way to run `swarmcast stream` and to feed a match. */
async function serve(stage) {
  const [host, data] = [await stage.host(), scratchFolder(stage.network)];
  const pem = `${data}/site.pem`;
  const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout ${pem} -out ${pem}`;
  execFileSync("openssl", request.split(" "), { stdio: "ignore" });
  const flags = `--cap 20Mbit --dashboard 0.0.0.0:7390 --dashboard-token ${DASHBOARD_TOKEN}`;
  const files = ["--data", data, "--page", DIST, "--tls-cert", pem];
  const { log } = await start(host, ["serve", ...files, ...flags.split(" ")]);
  await eventually(() => log.some((line) => line.startsWith("Ready")), Boolean);
  const stream = (...words) => {
    const stdio = ["ignore", "pipe", "inherit"];
    const args = ["stream", ...words, "--data", data, "--json"];
    return json(host.spawn(SWARMCAST, args, { stdio }).stdout);
  };
  const publish = ({ publish }) => {
    const args = "-v fatal -analyzeduration 1000000 -f mpegts -i - -c copy -f mpegts".split(" ");
    const stdio = ["pipe", "ignore", "ignore"];
    const encoder = host.spawn("ffmpeg", [...args, publish.main], { stdio });
    playClip(loadClip(120), encoder.stdin, Date.now());
    return encoder;
  };
  return { host, stream, publish };
}

test("a fan with a season ticket goes from match to match, and is told how each stands", async (t) => {
  const stage = new Stage(t);
  const { host, stream, publish } = await serve(stage);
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

  const downloads = [];
  page.on("request", (request) => downloads.push(new URL(request.url()).pathname));
  await page.getByRole("link", { name: "All matches" }).click();
  await page.getByRole("link", { name: "cup Live" }).click();
  await expectMotion(page);
  assert(downloads.includes("/swarmcast.js") && !downloads.includes("/cup/swarmcast.js"));

  encoders[1].kill("SIGKILL");
  await until(page, ({ state }) => state === "waiting");
  await stream("end", "cup");
  await expectState(page, "ended", "The broadcast has ended");
  assert.equal((await read(page)).state, "ended");
  await page.reload();
  await page.getByText("This match is over").waitFor();
});
