// `ticket-issuer` is changed on air. "Those who are already watching stay until their tickets expire" (P63): so must one
// who has rewound, and one who looks back afterwards and returns to live. Control: a viewer who stays live.
import { generateKeyPairSync, sign } from "node:crypto";
import { writeFileSync } from "node:fs";
import { canRewind, chromium, rig, story } from "./_player.mjs";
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
await sleep(40_000);
async function open(sub) {
  const claims = { aud: /\w{64}/.exec(origin.link)[0], exp: Math.floor(Date.now() / 1000) + 3600, sub };
  const text = [{ alg: "EdDSA" }, claims].map((it) => Buffer.from(JSON.stringify(it)).toString("base64url")).join(".");
  const page = await browser.show(ELEMENT(origin.link, `ticket="${text}.${sign(null, Buffer.from(text), key).toString("base64url")}"`));
  await page.need(canRewind);
  return page;
}
const pages = await Promise.all(["live", "rewound", "looks back"].map(open));
const [, rewound, looksBack] = pages;
await rewound.evaluate(`press(".to-start")`);
const { at } = await rewound.need((it) => it.state === "behind");
if (!process.env.NO_CHANGE) newSeller("new");
await sleep(5000);
await looksBack.evaluate(`press(".to-start")`);
await sleep(5000);
await looksBack.evaluate(`press(".to-live")`);
await sleep(10_000);
for (const page of pages) console.log(`${story(await page.since(at))}\n`);
const states = await Promise.all(pages.map(async (it) => (await it.now()).state));
finish(states[0] !== "live" ? 2 : states.some((it) => it.startsWith("ticket-")) ? 1 : 0, `live, rewound and back to live: ${states}`);
