// Holds a storm's scripted browser against a real one. Both join one broadcast, and the same taps hear each.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DIST, Origin, scratchFolder, start } from "./rig/broadcast.js";
import { open } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { here } from "./rig/network.js";
import { Stage } from "./rig/stage.js";
import { sh, startSoon, storm } from "./rig/storm.js";

const PARENTS = 16;
const [CROWD, FIRST_OF_CROWD] = ["100.64.0.0/24", "100.64.0.1"];
/** With the IP and UDP headers. */
const STUN_REQUEST_BYTES = 48;
/** The first request, the keepalive, and four repeats of that. */
const STUN_REQUESTS = 6;
/** By then a connection that keeps its STUN server has asked again. */
const KEEPALIVE_MS = 12_000;

const [TRACKER_MESSAGE, SIGNAL, FIRST_OF_TEXT] = [4, 15, 32];
const [DECK, FOR_CHILDREN, CARD_COUNT_AT] = [45, 0x80, 35];
const TRACKER_MESSAGES = { 0: "time request", 2: "peer request", 3: "announcement", 12: "lease" };
const SIGNALS = { 0: "offer to the origin", 2: "offer", 3: "answer" };
/** The script never calls the origin for video. */
const FOR_VIDEO = ["lease", "offer to the origin"];
/** Whether these are sent depends on chance or on speed. */
const OCCASIONAL = [...FOR_VIDEO, "peer request", "offer", "answer"];
/** The one request that the script leaves out. */
const VIDEO = "GET /edge/OBJECT";

function kindOf(message) {
  if (message[0] >= FIRST_OF_TEXT) return "text";
  if (message[0] === TRACKER_MESSAGE && message[1] === DECK) {
    return message[2] & FOR_CHILDREN ? "deck for children" : "deck for parents";
  }
  const names = { [TRACKER_MESSAGE]: TRACKER_MESSAGES, [SIGNAL]: SIGNALS }[message[0]];
  return names?.[message[1]] ?? `${message[0]}.${message[1]}`;
}

const median = (values) => [...values].sort((a, b) => a - b)[values.length >> 1];

async function waitFor(what, isSo) {
  for (const began = Date.now(); !(await isSo()); await sleep(200)) {
    assert(Date.now() - began < 90_000, `never had ${what}`);
  }
}

/** What one client, at `address` on `host`, sends to the origin. */
class Traffic {
  /** How many ports had asked for STUN before any child could call. */
  portsAtJoin;
  #lines = [];
  /** By port, when each of its STUN requests left. */
  #stun = new Map();

  static async tap(host, address, origin, pem, isRush) {
    const traffic = Object.assign(new Traffic(), { host, origin });
    // Of its UDP only STUN requests reach the origin, since few of a crowd get their video there.
    await sh(
      host,
      `nft 'table ip tap {
        chain divert { type nat hook output priority 0;
          ip saddr ${address} tcp dport 7350 redirect to :7351;
          tcp dport 7352 dnat to ${origin.ip}:7350; }
        chain share { type nat hook postrouting priority 0; ip daddr 198.18.0.0/16 masquerade; }
        chain starve { type filter hook output priority 0;
          ip daddr ${origin.ip} ip protocol udp ip length != ${STUN_REQUEST_BYTES} drop; }
      }'`,
    );
    const options = [pem, 7351, origin.ip, 7352, ...(isRush ? ["rush"] : [])];
    const tap = host.spawn(process.execPath, [here("tls-tap.js"), ...options]);
    const lines = createInterface(tap.stdout);
    await once(lines, "line");
    lines.on("line", (line) => traffic.#lines.push(JSON.parse(line)));
    await host.record();
    return traffic;
  }

  get requests() {
    const all = this.#lines.flatMap((it) => it.request ?? []);
    return [...new Set(all.map((it) => (it.startsWith("GET /edge/") ? VIDEO : it)))].sort();
  }

  /** Every word of the page's own. */
  get texts() {
    return this.messages("text").map((it) => `${Buffer.from(it)}`.replace(/ \d+(,\d+){15}$/, ""));
  }

  get kinds() {
    const all = new Set(this.#posts.flatMap((it) => it.parts.map(kindOf)));
    return [...all].filter((kind) => !OCCASIONAL.includes(kind)).sort();
  }

  get #posts() {
    return this.#lines.filter((it) => it.request?.startsWith("POST"));
  }

  messages(kind) {
    return this.#posts.flatMap((it) => it.parts).filter((it) => kindOf(it) === kind);
  }

  /** Those up to its first announcement, but for any that only seek video from the origin. */
  get postsOfJoin() {
    const announces = (post) => post.parts.some((it) => kindOf(it) === "announcement");
    const all = this.#posts.slice(0, this.#posts.findIndex(announces) + 1);
    return all.filter((post) => post.parts.some((it) => !FOR_VIDEO.includes(kindOf(it))));
  }

  /** The cards in the first POST that has this `kind` of deck. */
  cards(kind) {
    const decksIn = (post) => post.parts.filter((it) => kindOf(it) === kind);
    const decks = this.#posts.map(decksIn).find((it) => it.length > 0);
    return decks.reduce((sum, deck) => sum + deck[CARD_COUNT_AT], 0);
  }

  /** For each port that has asked so many `times`, when it did. */
  async stunPorts(times = 1) {
    for (const [at, to, [port], kind, bytes] of await this.host.record()) {
      if (to === this.origin.ip && kind === "stun" && bytes === STUN_REQUEST_BYTES) {
        this.#stun.set(port, [...(this.#stun.get(port) ?? []), at]);
      }
    }
    return [...this.#stun.values()].filter((it) => it.length >= times);
  }

  /** The usual seconds from the `nth` request of a port to its next. */
  async stunWait(nth) {
    return median((await this.stunPorts(STUN_REQUESTS)).map((it) => it[nth + 1] - it[nth]));
  }

  /** Gives its STUN requests other ports, as some NATs do. */
  changePorts() {
    const request = `ip daddr ${this.origin.ip} ip protocol udp`;
    return sh(this.host, `nft insert rule ip tap share ${request} masquerade to :2000-29999`);
  }

  /** Waits until it has joined. */
  async join() {
    await waitFor("a join", () => this.messages("announcement").length > 0);
    this.portsAtJoin = (await this.stunPorts()).length;
  }

  /** Waits until it has repeated STUN requests whose answers are lost. */
  async repeat() {
    await sh(
      this.host,
      `nft 'table ip tap { chain deafen { type filter hook input priority 0;
        ip saddr ${this.origin.ip} ip protocol udp drop; }; }'`,
    );
    await waitFor("repeats", async () => (await this.stunPorts(STUN_REQUESTS)).length >= 8);
  }
}

/** Has one of each join, and compares what they have asked by then. */
async function joinBoth(t, { changesPorts, isRush }) {
  const stage = new Stage(t);
  const [host, crowd, profile] = [await stage.host(), await stage.host(), await stage.profile()];
  const plan = `${scratchFolder(stage.network)}/plan`;
  const load = "--rate 1 --duration 1 --warm-up 3 --tail 90 --page".split(" ");
  load.push("--changed-ports", changesPorts ? "1" : "0");
  const addresses = ["--origin", `${host.ip}:7350`, "--crowd", CROWD];
  const planned = await storm(crowd, "plan", plan, load, addresses, "--player", DIST);
  assert.equal(planned.status, 0, planned.output);

  const pem = `${plan}/tls.pem`;
  const flags = ["--key", `${plan}/key`, "--tls-cert", pem, "--page", DIST, "--cap", "100Mbit"];
  const origin = await Origin.start(host, loadClip(120), flags);
  for (let nth = 0; nth < PARENTS; nth++) await start(await stage.host(), ["watch", origin.link]);
  await waitFor("parents", () =>
    origin.process.log.some((it) => it.includes(`${PARENTS} watching`)),
  );

  await sh(crowd, `ip route add local ${CROWD} dev lo`);
  const real = await Traffic.tap(profile.host, profile.host.ip, host, pem, isRush);
  const script = await Traffic.tap(crowd, FIRST_OF_CROWD, host, pem, isRush);
  if (changesPorts) await real.changePorts();
  storm(crowd, "part", plan, "crowd-0", startSoon());
  await open(profile, `https://${host.ip}:7350/`);
  await Promise.all([real.join(), script.join()]);

  for (const [who, { postsOfJoin }] of Object.entries({ script, real })) {
    t.diagnostic(`${who}: ${postsOfJoin.map((it) => `[${it.parts.map(kindOf)}]`).join(" ")}`);
  }
  const isNotVideo = (request) => request !== VIDEO;
  assert.deepEqual(script.requests, real.requests.filter(isNotVideo));
  assert.deepEqual(script.texts.sort(), real.texts.sort());
  assert.deepEqual(script.kinds, real.kinds);
  const expectAlike = async (what, slack, of) => {
    const [scripted, chromium] = [await of(script), await of(real)];
    const both = `${what}: ${scripted} scripted, ${chromium} in Chromium`;
    t.diagnostic(both);
    assert(Math.abs(scripted - chromium) <= slack, both);
  };
  for (const kind of real.kinds) {
    const bytes = ([first]) => first.length / (kind.startsWith("deck") ? first[CARD_COUNT_AT] : 1);
    const what = `bytes in the first ${kind}, or in each of its cards`;
    await expectAlike(what, kind.startsWith("deck") ? 10 : 20, (it) => bytes(it.messages(kind)));
  }
  for (const kind of ["deck for parents", "deck for children"]) {
    await expectAlike(`cards in the first ${kind}`, 0, (it) => it.cards(kind));
  }
  await expectAlike("offers", 5, (it) => it.messages("offer").length);
  const connections = (it) => new Set(it.postsOfJoin.map(({ port }) => port)).size;
  await expectAlike("connections with POSTs", 2, connections);
  await expectAlike("POSTs", 2, (it) => it.postsOfJoin.length);
  await expectAlike("bytes in a POST's head", 60, (it) => it.postsOfJoin[0].headBytes);
  return { both: [real, script], expectAlike };
}

test("a scripted browser asks of the origin what Chromium does", async (t) => {
  const { expectAlike } = await joinBoth(t, { changesPorts: false, isRush: true });
  await sleep(KEEPALIVE_MS);
  await expectAlike("STUN requests", 2, async (it) => (await it.stunPorts()).flat().length);
});

test("so does one that is granted a quick start, behind a NAT that changes ports", async (t) => {
  const { both, expectAlike } = await joinBoth(t, { changesPorts: true, isRush: false });
  await Promise.all(both.map((it) => it.repeat()));
  await expectAlike("ports that ask for STUN", 8, (it) => it.portsAtJoin);
  for (let nth = 0; nth + 1 < STUN_REQUESTS; nth++) {
    const slack = 0.15 + 0.15 * (await both[0].stunWait(nth));
    await expectAlike(`seconds after STUN request ${nth}`, slack, (it) => it.stunWait(nth));
  }
});
