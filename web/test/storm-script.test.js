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

const [TRACKER_MESSAGE, SIGNAL] = [4, 15];
const TRACKER_MESSAGES = { 0: "time request", 2: "peer request", 3: "announcement", 12: "lease" };
const SIGNALS = { 0: "offer to the origin", 2: "offer", 3: "answer" };
/** Whether these are sent depends on chance or on speed. The script never calls the origin for video. */
const OCCASIONAL = ["lease", "answer", "offer to the origin"];
/** The one request that the script leaves out. */
const VIDEO = "GET /edge/OBJECT";

function kindOf(message) {
  if (message.length === 16) return "secret";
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

  static async tap(host, address, origin, pem) {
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
    const tap = host.spawn(process.execPath, [here("tls-tap.js"), pem, 7351, origin.ip, 7352]);
    const lines = createInterface(tap.stdout);
    await once(lines, "line");
    lines.on("line", (line) => traffic.#lines.push(JSON.parse(line)));
    await host.record();
    return traffic;
  }

  get requests() {
    const all = this.#lines.flatMap((it) => it.request?.replace(/=[\d,]+$/, "=SECRET") ?? []);
    return [...new Set(all.map((it) => (it.startsWith("GET /edge/") ? VIDEO : it)))].sort();
  }

  /** Every text message, in order. */
  get texts() {
    return this.#lines.flatMap((it) => it.text?.replace(/\d+(,\d+){15}$/, "NONCE") ?? []);
  }

  get kinds() {
    const all = new Set(this.#lines.flatMap((it) => (it.message ? kindOf(it.message) : [])));
    return [...all].filter((kind) => !OCCASIONAL.includes(kind)).sort();
  }

  messages(kind) {
    return this.#lines.map((it) => it.message).filter((it) => it && kindOf(it) === kind);
  }

  /** Native parents have addresses of seven bytes. */
  get parentsCalled() {
    const native = this.messages("offer").filter((it) => it[2] === 4);
    return new Set(native.map((it) => it.slice(2, 9).join())).size;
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
    const hasJoined = () => this.parentsCalled >= 8 && this.messages("announcement").length > 0;
    await waitFor("a join", hasJoined);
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
async function joinBoth(t, { changesPorts }) {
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
  const real = await Traffic.tap(profile.host, profile.host.ip, host, pem);
  const script = await Traffic.tap(crowd, FIRST_OF_CROWD, host, pem);
  if (changesPorts) await real.changePorts();
  storm(crowd, "part", plan, "crowd-0", startSoon());
  await open(profile, `https://${host.ip}:7350/`);
  await Promise.all([real.join(), script.join()]);

  assert.deepEqual([...script.requests, VIDEO].sort(), real.requests);
  assert.deepEqual(script.texts, real.texts);
  assert.deepEqual(script.kinds, real.kinds);
  const expectAlike = async (what, slack, of) => {
    const [scripted, chromium] = [await of(script), await of(real)];
    const both = `${what}: ${scripted} scripted, ${chromium} in Chromium`;
    t.diagnostic(both);
    assert(Math.abs(scripted - chromium) <= slack, both);
  };
  for (const kind of real.kinds) {
    await expectAlike(`bytes in the first ${kind}`, 20, (it) => it.messages(kind)[0].length);
  }
  await expectAlike("parents called", 5, (it) => it.parentsCalled);
  return { both: [real, script], expectAlike };
}

test("a scripted browser asks of the origin what Chromium does", async (t) => {
  const { expectAlike } = await joinBoth(t, { changesPorts: false });
  await sleep(KEEPALIVE_MS);
  await expectAlike("STUN requests", 2, async (it) => (await it.stunPorts()).flat().length);
});

test("behind a NAT that changes ports, it asks for STUN as often as Chromium does", async (t) => {
  const { both, expectAlike } = await joinBoth(t, { changesPorts: true });
  await Promise.all(both.map((it) => it.repeat()));
  await expectAlike("ports that ask for STUN", 8, (it) => it.portsAtJoin);
  for (let nth = 0; nth + 1 < STUN_REQUESTS; nth++) {
    const slack = 0.15 + 0.15 * (await both[0].stunWait(nth));
    await expectAlike(`seconds after STUN request ${nth}`, slack, (it) => it.stunWait(nth));
  }
});
