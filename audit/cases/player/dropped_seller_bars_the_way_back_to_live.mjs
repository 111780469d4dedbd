// `ticket-issuer` is changed on air: "Those who are already watching stay until their tickets expire" (P63). A viewer who
// has watched old video for over 30 s then presses Live. Control: the same viewer, with a ticket of the origin's own.
import { generateKeyPairSync, sign } from "node:crypto";
import { writeFileSync } from "node:fs";
import { canRewind, chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, SCRATCH, clip, finish, framesOf, sleep } = rig;

function newSeller(name) {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  writeFileSync(`${SCRATCH}/${name}.pem`, publicKey.export({ type: "spki", format: "pem" }));
  writeFileSync(`${SCRATCH}/origin.toml`, `[origin]\nticket-issuer = ["${SCRATCH}/${name}.pem"]\n`, { mode: 0o600 });
  return privateKey;
}
const key = newSeller("old");
const flags = ["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h", "--config", `${SCRATCH}/origin.toml`];
const origin = await Origin.start(flags, framesOf(clip()));
const browser = await chromium();
await sleep(60_000);
const claims = { aud: /\w{64}/.exec(origin.link)[0], exp: Math.floor(Date.now() / 1000) + 3600 };
const text = [{ alg: "EdDSA" }, claims].map((it) => Buffer.from(JSON.stringify(it)).toString("base64url")).join(".");
const tickets = [ticketOf(origin), `${text}.${sign(null, Buffer.from(text), key).toString("base64url")}`];
const pages = await Promise.all(tickets.map((it) => browser.show(ELEMENT(origin.link, `peers="take" ticket="${it}"`))));
for (const page of pages) await page.need(canRewind);
const began = Date.now();
for (const page of pages) await page.evaluate(`press(".to-start")`);
await sleep(5000);
newSeller("new");
await sleep(35_000);
for (const page of pages) await page.evaluate(`press(".to-live")`);
await sleep(15_000);
for (const page of pages) console.log(`${story(await page.since(began))}\n`);
const [control, trial] = await Promise.all(pages.map(async (it) => (await it.now()).state));
finish(control !== "live" ? 2 : trial === "live" ? 0 : 1, `after pressing Live it is in ${trial}, and the control in ${control}`);
