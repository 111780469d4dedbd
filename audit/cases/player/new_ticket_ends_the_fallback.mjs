// A viewer whom the swarm cannot serve watches the origin's HLS, and their site renews their ticket in good time. "There is
// no break, even when the broadcast is full" (docs/embedder/README.md; P4, P559). Control: as long before the renewal.
// With ASK=1 nothing is full, and the viewer has agreed to fallback="ask".
import { once } from "node:events";
import { get } from "node:http";
import { text } from "node:stream/consumers";
import { chromium, line, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, IP, Origin, clip, finish, framesOf, sleep } = rig;
const { ASK } = process.env;

const origin = await Origin.start(["--repackage", "--require-tickets", "--hls", "--cap", "8Mbit"], framesOf(clip()));
const browser = await chromium(await line());
await sleep(10_000);
const attributes = `fallback="${ASK ? "ask" : "auto"}" hls-js="/hls.min.js" ticket="${ticketOf(origin)}"`;
// A browser that cannot run the player, as in Safari's Lockdown Mode.
const viewer = await browser.show(ELEMENT(origin.link, attributes), () => delete window.WebAssembly);
if (ASK) await viewer.locator(".unverified").click();
await viewer.need((it) => it.on === "fallback" && it.frame > 0);

let refusals = 0;
rig.sh("ip route add local 12.0.0.0/8 dev lo");
async function television(localAddress) {
  for (let url = new URL(`http://${IP}:${origin.port}/hls/master.m3u8?ticket=${ticketOf(origin)}`); ; await sleep(1000)) {
    const [reply] = await once(get(url, { localAddress, agent: false }), "response");
    const body = await text(reply);
    refusals += body.startsWith("full");
    url = new URL(reply.headers.location ?? /STREAM-INF.*\n(.*)/.exec(body)?.[1] ?? url, url);
  }
}
for (let nth = 0; nth < 20 && !ASK; nth++) television(`12.${nth}.0.1`);
await rig.until(() => ASK || refusals > 3, 20);
async function secondsShown() {
  const began = Date.now();
  await sleep(40_000);
  const seen = await viewer.since(began);
  console.log(story(seen));
  return new Set(seen.filter((it) => it.frame > 0).map((it) => Math.floor(it.frame / 25))).size;
}
const before = await secondsShown();
await viewer.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
const after = await secondsShown();
finish(before < 36 ? 2 : after < 30 ? 1 : 0, `it showed ${before} s of the 40 before the renewal, and ${after} s of the 40 after it`);
