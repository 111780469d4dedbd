// The guide's set-ups, seen from behind a firewall that lets out only TCP port 443. The certificates
// come from a real authority, and the browsers check them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, SWARMCAST, scratchFolder } from "./rig/broadcast.js";
import { launch, newProfile, open, until } from "./rig/browser.js";
import { ageOf, loadClip } from "./rig/clip.js";
import { KernelInternet } from "./rig/kernel-nat.js";
import { Nginx } from "./rig/nginx.js";
import { Pebble } from "./rig/pebble.js";
import { VIEWERS, reportingPage, timeUntil } from "./rig/reporting.js";
import { Stage, expectMotion } from "./rig/stage.js";

const OFFICE = { httpsOnly: true };

async function untilItSays({ process: { log } }, words) {
  for (let waited = 0; !log.some((line) => words.test(line)); waited++) {
    assert(waited < 600, log.join("\n"));
    await sleep(100);
  }
}

/** Waits for a picture that was made after this moment. */
function expectVideoFromNow(page, { began }) {
  const now = Date.now();
  const isNew = (sighting) => sighting.at - 1000 * ageOf(sighting, began) > now + 1000;
  return until(page, ({ sightings }) => sightings.some(isNew));
}

class World {
  static async start(t) {
    const { network } = new Stage(t);
    const internet = await KernelInternet.start(network, 0);
    const first = await internet.server();
    const pebble = Pebble.start(await internet.server("ca.test"), "ca.test");
    // Chromium looks for further roots under its home.
    const home = scratchFolder(network);
    pebble.trustIn(`${home}/.pki/nssdb`);
    Object.assign(process.env, { HOME: home, SSL_CERT_FILE: pebble.bundle });
    return Object.assign(new World(), { network, internet, first, pebble });
  }

  async origin(host, domain, flags, began) {
    const acme = ["--domain", domain, "--acme-directory", this.pebble.directory];
    const origin = await Origin.start(host, loadClip(120), [...acme, ...flags], began);
    await untilItSays(origin, /is valid until/);
    return origin;
  }

  async visit(url, options) {
    const browser = await launch(await this.internet.home("cone", options));
    return open(await newProfile(browser, { ignoreHTTPSErrors: false }), url);
  }

  async expectCheckToPass(link) {
    const check = (await this.internet.server()).spawn(SWARMCAST, ["check", link, "--strict"]);
    const [report, [code]] = await Promise.all([text(check.stdout), once(check, "exit")]);
    assert.equal(code, 0, report);
    assert.match(report, /ok +viewer +https-only/);
  }
}

test("one origin with --domain plays in Chromium and Firefox, through a restart too", async (t) => {
  const world = await World.start(t);
  const page = scratchFolder(world.network);
  cpSync(DIST, page, { recursive: true });
  writeFileSync(`${page}/index.html`, reportingPage(""));
  const origin = await world.origin(world.first, "live.test", ["--cap", "50Mbit", "--page", page]);
  const url = "https://live.test/";
  const [office, home] = [await world.visit(url, OFFICE), await world.visit(url)];
  const profile = scratchFolder(world.network);
  world.pebble.trustIn(profile);
  const firefox = VIEWERS.Firefox(await world.internet.home("cone", OFFICE), { url, profile });

  assert.equal((await expectMotion(office)).parents, 0);
  await until(home, ({ parents }) => parents > 0);
  await expectMotion(home);
  await timeUntil(firefox, ({ frame }) => frame > firefox[0].frame + 50);
  await world.expectCheckToPass(origin.link);

  // Each later step of the guide restarts it.
  await origin.crash();
  await origin.resume();
  await expectVideoFromNow(office, origin);
});

test("with an edge, tickets and a standby, it plays through the loss of the origin", async (t) => {
  const world = await World.start(t);
  const [second, edge] = [
    await world.internet.server("standby.test"),
    await world.internet.server("edge.test"),
  ];
  // The cap leaves nothing for viewers over HTTP, so they play only if the edge works.
  const flags = `--cap 8Mbit --page ${DIST} --edge https://edge.test --edge-budget 50Mbit --require-tickets`;
  const words = (more) => `${flags} ${more}`.split(" ");
  const origin = await world.origin(world.first, "live.test", words("--standby standby.test:443"));
  const ofStandby = words(`--standby-for live.test:443 --key ${origin.data}/key`);
  const standby = await world.origin(second, "standby.test", ofStandby, origin.began);
  const { cert, key } = world.pebble.certify("edge.test");
  const config = readFileSync(`${origin.data}/edge-nginx.conf`, "utf8");
  await Nginx.start(
    edge,
    config.replace(/\/etc\S+fullchain.pem/, cert).replace(/\/etc\S+privkey.pem/, key),
  );
  await untilItSays(standby, /^standing by/);
  const ticket = () => origin.run("ticket").split("ticket=")[1];
  await world.expectCheckToPass(origin.run("ticket"));
  const office = await world.visit(`https://live.test/#ticket=${ticket()}`, OFFICE);
  await expectMotion(office);

  await origin.crash();
  await expectVideoFromNow(office, origin);
  await expectMotion(await world.visit(`https://standby.test/#ticket=${ticket()}`, OFFICE));
});
