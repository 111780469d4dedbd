import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { DIST, Origin, scratchFolder } from "./rig/broadcast.js";
import { open, read, until } from "./rig/browser.js";
import { Stage, expectMotion, expectState, giverAmong } from "./rig/stage.js";

test("the origin's own page plays over HTTPS, with sound and full screen, to the end", async (t) => {
  const stage = new Stage(t);
  const pem = `${scratchFolder(stage.network)}/site.pem`;
  const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout ${pem} -out ${pem}`;
  execFileSync("openssl", request.split(" "), { stdio: "ignore" });
  const origin = await stage.origin("--page", DIST, "--tls-cert", pem);
  const page = await stage.visit(`https://${origin.host.ip}:7350/`);
  await expectMotion(page);
  await expectState(page, "live", "Live");

  const video = page.locator("video");
  if (await video.evaluate((it) => it.muted)) await page.getByText("Turn on sound").click();
  assert(await video.evaluate((it) => !it.muted && it.webkitAudioDecodedByteCount > 0));
  await page.getByLabel("Full screen").click();
  await page.waitForFunction(() => document.fullscreenElement);
  await page.getByLabel("Full screen").click();

  // What the origin counts against its cap is no less than what it really sent.
  const { sent } = await origin.host.traffic();
  const line = origin.process.log.length;
  origin.end();
  await expectState(page, "ended", "The broadcast has ended");
  await until(page, () => origin.process.log.slice(line).some((it) => /published/.test(it)));
  const counted = /([\d.]+) MB sent/.exec(origin.process.log.at(-1))[1] * 1e6;
  assert(counted + 50_000 >= sent, `${counted} counted of ${sent}`);
});

test("after the end, the page plays again when its link goes live, and not for another link", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin();
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
  await expectMotion(page);
  origin.end();
  await until(page, ({ state }) => state === "ended");
  await origin.crash();

  const other = await Origin.start(origin.host, origin.frames);
  const isLive = async (response) =>
    response.url().endsWith("/status") && response.ok() && (await response.json()).state === "live";
  for (let asked = 0; asked < 2; asked++) await page.waitForResponse(isLive);
  assert.equal((await read(page)).state, "ended");
  await other.crash();

  await origin.resume();
  await expectMotion(page);
  await expectState(page, "live", "Live");
});

test("a script tag and an element embed it, and it talks to nobody but the broadcaster", async (t) => {
  const stage = new Stage(t);
  const [origin, scripts, folder] = [
    await stage.origin("--cap", "4Mbit"),
    await stage.site(),
    scratchFolder(stage.network),
  ];
  writeFileSync(
    `${folder}/index.html`,
    `<script src="${scripts}/swarmcast.js" async></script>
     <swarmcast-player link="${origin.link}"></swarmcast-player>`,
  );
  const [site, profile, contacted] = [await stage.site(folder), await stage.profile(), new Set()];
  const note = (url) =>
    url
      .match(/^(?:(?:http|ws)s?:\/\/|stun:)([^:/]+)/)
      ?.slice(1)
      .forEach((it) => contacted.add(it));
  profile.on("request", (request) => note(request.url()));
  profile.on("page", (page) => page.on("websocket", (socket) => note(socket.url())));
  await profile.exposeFunction("note", note);
  await profile.addInitScript(() => {
    window.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(options) {
        super(options);
        options.iceServers.flatMap(({ urls }) => urls).forEach((url) => note(url));
      }
    };
  });
  const page = await open(profile, site);
  await expectMotion(page);
  await giverAmong([page, await open(profile, site)], 0);
  assert.deepEqual(contacted, new Set([site.slice(7), scripts.slice(7), origin.host.ip]));

  // In so small an audience the origin hears from every tab, but on one connection each.
  const listing = ["--net", "--target", `${origin.host.pid}`, "ss", "-Ht", "state", "established"];
  await until(page, () => `${execFileSync("nsenter", listing)}`.split("\n").length - 1 <= 2);
});

test("the picture comes back, still in order, after an outage, a sleep and an origin's restart", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin();
  const profile = await stage.profile();
  const page = await open(profile, `${await stage.site()}/#${origin.link}`);
  await expectMotion(page);

  await profile.host.setCut(true);
  await expectState(page, "waiting", "Waiting for the picture");
  // A frame that has grown too old is taken off the screen.
  const isHidden = () =>
    page.locator("video").evaluate((it) => getComputedStyle(it).opacity === "0");
  await until(page, ({ delay }) => delay >= 8);
  await page.waitForTimeout(3000);
  assert(await isHidden());
  await profile.host.setCut(false);
  assert((await expectMotion(page)).skipped > 0);
  assert(!(await isHidden()));

  // What the worker sees of a laptop's sleep: the wall clock jumps, and its own does not.
  const { received } = await read(page);
  await page.workers()[0].evaluate(() => {
    const wall = Date.now;
    Date.now = () => wall() + 60_000;
  });
  await until(page, (seen) => seen.received < received);
  await expectMotion(page);

  await origin.crash();
  await until(page, ({ state }) => state === "waiting");
  await origin.resume();
  assert.equal((await expectMotion(page)).state, "live");
});

test("a paid broadcast plays only with a ticket", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin("--require-tickets", "--page", DIST);
  const [profile, url] = [await stage.profile(), `http://${origin.host.ip}:7350/`];
  const refused = await open(profile, url);
  await expectState(refused, "ticket-missing", "needs a ticket");
  assert.equal((await until(refused, () => true)).played, 0);
  const [ticket] = /ticket=\S+/.exec(origin.run("ticket"));
  await expectMotion(await open(profile, `${url}#${ticket}`));
});

test("a failed download of the core does not break later players on the page", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--page", DIST), await stage.profile()];
  await profile.route("**/swarmcast.wasm*", (route) => route.abort());
  const page = await open(profile, `http://${origin.host.ip}:7350/`);
  await until(page, ({ state }) => state === "no-core");
  await profile.unrouteAll();
  await page.locator("swarmcast-player").evaluate((it) => it.parentNode.append(it));
  await expectMotion(page);
});

test("a page whose core could not be downloaded plays by itself once it can be", async (t) => {
  const stage = new Stage(t);
  const [origin, profile] = [await stage.origin("--page", DIST), await stage.profile()];
  await profile.route("**/swarmcast.wasm*", (route) => route.abort());
  const page = await open(profile, `http://${origin.host.ip}:7350/`);
  await until(page, ({ state }) => state === "no-core");
  await profile.unrouteAll();
  await expectMotion(page);
});

test("a core that has crashed is replaced", async (t) => {
  const stage = new Stage(t);
  const origin = await stage.origin();
  const page = await stage.visit(`${await stage.site()}/#${origin.link}`);
  await expectMotion(page);
  const replaced = page.waitForEvent("worker");
  // The core calls this as it hands over video.
  await page.workers()[0].evaluate(() => {
    Uint8Array.prototype.slice = () => {
      throw new Error("a crash");
    };
  });
  await replaced;
  page.errors = undefined;
  await expectMotion(page);
});
