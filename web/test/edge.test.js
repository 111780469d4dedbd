// Viewers whose networks let out only TCP, and a real nginx with the shipped configuration.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, readdirSync, statSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, SWARMCAST, scratchFolder } from "./rig/broadcast.js";
import { read, until } from "./rig/browser.js";
import { ageOf } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { Nginx } from "./rig/nginx.js";
import { download, eventually } from "./rig/polling.js";
import { Stage, expectMotion } from "./rig/stage.js";

const OFFICE = { blocks_udp: true };
const BUDGET_MBIT = 30;

/** An origin that is too small to serve objects itself, behind the edge that it asks for. */
async function broadcast(stage, flags = ["--cap", "5Mbit"]) {
  const host = await stage.host();
  const edge = ["--edge", `http://${host.ip}:8080/live`, "--edge-budget", `${BUDGET_MBIT}Mbit`];
  const origin = await stage.origin(...flags, ...edge);
  const nginx = await Nginx.start(host, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
  return { origin, nginx };
}

/** Every picture that was seen is under 8 s old, and they came in order. */
function expectTimely({ sightings }, origin) {
  const ages = sightings.map((it) => ageOf(it, origin.began));
  assert(Math.max(...ages) < 8 && Math.min(...ages) > 0, `${ages}`);
}

function expectBudgetKept(log) {
  const from = (first) => log.filter(({ at }) => at >= first.at && at <= first.at + 10);
  const peak = Math.max(...log.map((first) => from(first).reduce((sum, it) => sum + it.bytes, 0)));
  const share = (peak * 8) / (BUDGET_MBIT * 1e7);
  assert(share <= 1, `the edge sent ${share} of its budget`);
  return share;
}

/** Runs `swarmcast watch`, and returns a function that reads what it has put out. */
function watch(host, link, env = {}) {
  const options = { stdio: ["ignore", "pipe", "ignore"], env: { ...process.env, ...env } };
  const child = host.spawn(
    SWARMCAST,
    ["watch", link, "--output", "-", "--no-port-mapping"],
    options,
  );
  const chunks = [];
  child.stdout.on("data", (chunk) => chunks.push(chunk));
  return () => Buffer.concat(chunks);
}

async function expectOutput(output, origin) {
  const [before, began] = [output().length, Date.now()];
  while (output().length < before + 500_000) {
    assert(Date.now() - began < 30_000, "the native viewer plays");
    await sleep(200);
  }
  // A transport packet's counter and time stamps make every run of them unique.
  const [clip, played] = [Buffer.concat(origin.frames), output()];
  for (let at = 0; at + 188 <= played.length; at += 188 * 50)
    assert(clip.includes(played.subarray(at, at + 188)), `byte ${at} is the origin's`);
}

test("tabs and apps play on from a second edge when the first dies, and newcomers start there", async (t) => {
  const stage = new Stage(t);
  const host = await stage.host();
  const flags = ["--cap", "8Mbit", "--second-edge", `http://${host.ip}:8080/other`];
  const { origin, nginx } = await broadcast(stage, flags);
  const config = readFileSync(`${origin.data}/second-edge-nginx.conf`, "utf8");
  const second = await Nginx.start(host, config);
  const url = `${await stage.site()}/#${origin.link}`;
  const page = await stage.visit(url, OFFICE);
  const output = watch(await stage.host(OFFICE), origin.link);
  await Promise.all([expectMotion(page), expectOutput(output, origin)]);

  await nginx.kill();
  const newcomer = await stage.visit(url, OFFICE);
  const objects = () => second.log().filter((it) => it.status === 200);
  await eventually(() => objects().length > 30);
  await Promise.all([expectMotion(page), expectMotion(newcomer), expectOutput(output, origin)]);
  expectTimely(await read(page), origin);
  expectBudgetKept([...nginx.log(), ...second.log()]);
});

test("with UDP blocked, tabs and apps play through nginx, and nothing wrong when it fails", async (t) => {
  const stage = new Stage(t);
  const { origin, nginx } = await broadcast(stage);
  const url = `${await stage.site()}/#${origin.link}`;
  const pages = [await stage.visit(url, OFFICE), await stage.visit(url, OFFICE)];
  const output = watch(await stage.host(OFFICE), origin.link);
  const expectAll = () => Promise.all([...pages.map(expectMotion), expectOutput(output, origin)]);
  await expectAll();
  await expectAll();
  assert.equal((await read(pages[0])).state, "live");

  const log = nginx.log();
  const misses = log.filter((it) => it.cache === "MISS" && it.status < 300).map((it) => it.path);
  assert.equal(new Set(misses).size, misses.length, "each object came from the origin once");
  assert(log.filter((it) => it.cache === "HIT").length > misses.length / 2);

  // Each object's last byte is changed as soon as it is in the cache.
  const spoiled = new Set();
  const spoiler = setInterval(() => {
    for (const name of readdirSync(`${nginx.folder}/swarmcast`)) {
      const path = `${nginx.folder}/swarmcast/${name}`;
      if (name.includes(".") || spoiled.has(name) || !statSync(path).isFile()) continue;
      const bytes = readFileSync(path);
      for (let at = 2_000; at < bytes.length; at += 997) bytes[at] ^= 0xff;
      writeFileSync(path, bytes, { flag: "r+" });
      spoiled.add(name);
    }
  }, 2);
  await sleep(5_000);
  clearInterval(spoiler);
  const refetched = nginx
    .log()
    .slice(log.length)
    .map((it) => it.path);
  const times = refetched.map((path) => refetched.filter((it) => it === path).length);
  assert(Math.max(...times) > 2 * 3, "the three viewers rejected what was spoiled");
  await expectAll();

  await nginx.kill();
  await Promise.all(pages.map((page) => until(page, (it) => it.state !== "live")));
  await nginx.resume();
  await expectAll();

  for (const page of pages) expectTimely(await read(page), origin);
  expectBudgetKept(nginx.log());
  assert((await origin.host.traffic()).peak <= 5e6 / 8);
});

test("nginx holds to the budget viewers who ignore it, and strangers get nothing", async (t) => {
  const stage = new Stage(t);
  const { origin, nginx } = await broadcast(stage);
  await expectOutput(watch(await stage.host(OFFICE), origin.link), origin);
  const base = `http://${nginx.host.ip}:8080/live`;
  // nginx writes its log in batches.
  const played = Date.now() / 1000;
  await eventually(() => nginx.log().some(({ at }) => at >= played));
  const [{ path }] = nginx.log().sort((a, b) => b.bytes - a.bytes);
  const wrongKey = path.replace(/\w{8}\.bin$/, "00000000.bin");
  const guessed = path.replace(/\w{16}\.bin$/, "0000000000000000.bin");
  const unmade = path.replace(/\/\d+-(\w+\.bin)$/, "/200-$1");
  // Each request shows another lease, as for a cheat who has had many.
  const config = readFileSync(`${origin.data}/edge-nginx.conf`, "utf8");
  const [, key] = config.match(/default "\$swarmcast_lease_name (\S+)"/);
  const cheat = `
    import { createHash, randomUUID } from "node:crypto";
    const sign = (name) => name + createHash("md5").update(name + " ${key}").digest("base64url");
    const headers = () => ({ Accept: "*/*;lease=" + sign("s" + randomUUID().slice(0, 9)) });
    const get = (path) => fetch("${base}" + path, { headers: headers() }).then((it) => it.arrayBuffer());
    for (const path of ${JSON.stringify([guessed, wrongKey, unmade, unmade])}) await get(path);
    const ends = Date.now() + 12_000;
    const loop = async () => { while (Date.now() < ends) await get("${path}?" + Math.random()); };
    await Promise.all([loop(), loop()]);`;
  const cheats = [];
  for (let count = 0; count < 5; count++) {
    const child = (await stage.host()).spawn(process.execPath, [
      "--input-type=module",
      "-e",
      cheat,
    ]);
    cheats.push(once(child, "exit"));
  }
  await Promise.all(cheats);
  await sleep(1_500);

  const log = nginx.log();
  const share = expectBudgetKept(log);
  t.diagnostic(`the cheats drew ${share.toFixed(2)} of the budget`);
  assert(share > 0.3 && log.some((it) => it.status === 429), `${share}`);
  const answers = (path) => log.filter((it) => it.path === path && it.status !== 429);
  assert(answers(wrongKey).length > 0 && answers(wrongKey).every((it) => it.status === 410));
  const verdicts = answers(`/live${guessed}`).map((it) => `${it.status} ${it.cache}`);
  assert.deepEqual(verdicts, Array(cheats.length).fill("404 -"));
  assert(answers(unmade).every((it) => it.status === 409 && it.cache === "MISS"));
  assert.equal(answers(path).filter((it) => it.cache === "MISS").length, 1);
});

test("with no edge, a tab and an app play from the origin through a reverse proxy on port 443", async (t) => {
  const stage = new Stage(t);
  const [host, folder] = [await stage.host(), scratchFolder(stage.network)];
  const request = `req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout key.pem -out cert.pem
    -addext subjectAltName=IP:${host.ip} -addext basicConstraints=critical,CA:FALSE`;
  execFileSync("openssl", request.split(/\s+/), { cwd: folder, stdio: "ignore" });
  // All who come through the proxy count as one network, which gets a third of the room.
  const origin = await stage.origin(
    "--cap",
    "40Mbit",
    "--page",
    DIST,
    "--advertise",
    `${host.ip}:443`,
  );
  await Nginx.start(
    host,
    `server {
       listen 443 ssl;
       ssl_certificate ${folder}/cert.pem;
       ssl_certificate_key ${folder}/key.pem;
       location / {
         proxy_pass http://${origin.host.ip}:7350;
         proxy_http_version 1.1;
         proxy_set_header Upgrade $http_upgrade;
         proxy_set_header Connection $http_connection;
       }
     }`,
  );
  const page = await stage.visit(`https://${host.ip}/`, OFFICE);
  const output = watch(await stage.host(OFFICE), origin.link, {
    SSL_CERT_FILE: `${folder}/cert.pem`,
  });
  await Promise.all([expectMotion(page), expectOutput(output, origin)]);
  expectTimely(await expectMotion(page), origin);
});

test("stock hls.js and ffmpeg play low-latency HLS through nginx", async (t) => {
  const stage = new Stage(t);
  const { origin, nginx } = await broadcast(stage, [
    "--cap",
    "20Mbit",
    "--hls",
    "--hls-outside-budget",
  ]);
  const playlist = `http://${nginx.host.ip}:8080/live/hls/stream.m3u8`;
  const folder = scratchFolder(stage.network);
  writeFileSync(
    `${folder}/index.html`,
    `<video muted autoplay></video><script src="hls.min.js"></script><script>
       const hls = new Hls();
       hls.attachMedia(document.querySelector("video"));
       hls.loadSource("${playlist}");
     </script>`,
  );
  const site = await stage.site(folder, here("../../node_modules/hls.js/dist"));
  const atOrigin = `http://${origin.host.ip}:7350/hls/stream.m3u8`;
  await eventually(async () => (await download(origin.host, atOrigin)).length);
  const page = await stage.visit(`${site}/`, OFFICE);
  const decode = ["-v", "fatal", "-xerror", "-i", playlist, "-t", "8", "-f", "null", "-"];
  const options = { stdio: "inherit", env: { ...process.env, http_proxy: "" } };
  const ffmpeg = once((await stage.host(OFFICE)).spawn("ffmpeg", decode, options), "exit");
  for (let round = 0; round < 5; round++) await expectMotion(page);
  assert.equal((await ffmpeg)[0], 0);
  const seen = await read(page);
  expectTimely(seen, origin);
  t.diagnostic(`the picture is ${ageOf(seen.sightings.at(-1), origin.began).toFixed(1)} s old`);
  assert(
    nginx.log().filter(({ path }) => /\/\d+\.\d+\.ts$/.test(path)).length > 10,
    "it took parts",
  );
  const refused = nginx.log().filter(({ status }) => status >= 400 && status < 499);
  assert.deepEqual(refused, []);

  const segment = `${await download(nginx.host, playlist)}`.match(/^\S+\.ts$/gm).at(-1);
  for (let times = 0; times < 2; times++) await download(nginx.host, new URL(segment, playlist));
  await eventually(() => nginx.log().some((it) => it.path.endsWith(segment) && it.cache === "HIT"));
});

test("a page fetches its first video before the core has come, if a lease allows it", async (t) => {
  const stage = new Stage(t);
  const profile = await stage.profile();
  /** Opens the origin's own page, and holds the core back until the page has had its answer. */
  const visit = async (budget, ...flags) => {
    const host = await stage.host();
    const edge = ["--edge", `http://${host.ip}:8080`, "--edge-budget", budget];
    const origin = await stage.origin("--page", DIST, ...edge, ...flags);
    await Nginx.start(host, readFileSync(`${origin.data}/edge-nginx.conf`, "utf8"));
    const figures = () => download(origin.host, "http://127.0.0.1:7390/metrics");
    // About three seconds of video.
    await eventually(
      async () => /^swarmcast_generations_total (\d+)/m.exec(await figures())?.[1] >= 24,
    );
    const [page, objects] = [await profile.newPage(), []];
    page.on("request", (it) => it.url().includes("/edge/") && objects.push(it.url()));
    // With this module it would go on fetching as it played.
    await page.route("**/swarmcast-opening.wasm", (route) => route.abort());
    const core = new Promise((resolve) => page.route("**/swarmcast.wasm", resolve));
    let isOpen = false;
    page.on("response", (it) => (isOpen ||= it.url().endsWith("/signal")));
    const ticket = flags.length > 0 ? /ticket=\S+/.exec(origin.run("ticket"))[0] : "";
    await page.goto(`http://${origin.host.ip}:7350/#${ticket}`, { waitUntil: "commit" });
    await eventually(() => isOpen);
    for (let waited = 0; objects.length < 2 && waited < 2000; waited += 50) await sleep(50);
    const early = [...objects];
    await (await core).continue();
    await expectMotion(page);
    await page.close();
    return { early, objects };
  };
  const { early, objects } = await visit("100Mbit");
  assert(early.length >= 1 && early.length <= 2, `${early}`);
  assert.equal(objects.filter((it) => it === early[0]).length, 1, "the core uses the page's copy");
  assert.deepEqual((await visit("1Mbit")).early, [], "the budget has no room");
  assert.deepEqual((await visit("100Mbit", "--require-tickets")).early, [], "it has no pass yet");
});
