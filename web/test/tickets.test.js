// A paid stream in real browsers, with tickets from a shop that is written as a web backend would be.

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { gather } from "./rig/audience.js";
import { DIST, Origin, scratchFolder, startSite } from "./rig/broadcast.js";
import { open, until } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { Network } from "./rig/network.js";

const LINK = { delay_ms: 5, loss: 0 };

function mint(key, link, sub, validS) {
  const claims = { aud: link.match(/\w{64}/)[0], exp: Math.floor(Date.now() / 1000) + validS, sub };
  const encode = (part) => Buffer.from(JSON.stringify(part)).toString("base64url");
  const signed = [{ alg: "EdDSA" }, claims].map(encode).join(".");
  return `${signed}.${sign(null, Buffer.from(signed), key).toString("base64url")}`;
}

test("tabs with tickets watch and supply each other, and the rest are told why not", async (t) => {
  const network = new Network();
  network.closeAfter(t);
  const [shop, forger] = [0, 1].map(() => generateKeyPairSync("ed25519"));
  const pem = `${scratchFolder(network)}/shop.pem`;
  writeFileSync(pem, shop.publicKey.export({ type: "spki", format: "pem" }));
  const seats = await gather(network, [LINK, LINK, LINK]);
  const site = await startSite(await network.addHost(LINK), DIST);
  const flags = ["--cap", "6Mbit", "--require-tickets", "--ticket-issuer", pem, "--page", DIST];
  const { link, host } = await Origin.start(await network.addHost(LINK), loadClip(120), flags);
  const withTicket = ({ privateKey }, sub, validS) =>
    `${site.url}/#${link}&ticket=${mint(privateKey, link, sub, validS)}`;

  const paying = await Promise.all(
    seats.map(({ profile }, index) => open(profile, withTicket(shop, `order-${index}`, 3600))),
  );
  for (const page of paying) await until(page, (it) => it.sightings.length > 5);
  await Promise.any(paying.map((page) => until(page, (it) => it.forwarded > 100_000)));

  for (const [url, state, words] of [
    [`${site.url}/#${link}`, "ticket-missing"],
    [withTicket(forger, "forged", 3600), "ticket-invalid"],
    [withTicket(shop, "old", -1), "ticket-expired"],
    [withTicket(shop, "long".repeat(200), 3600), "ticket-too-long", "over 1024 characters"],
    [withTicket(shop, "cut", 3600).slice(0, -2), "bad-link", "The link is cut short"],
    // Whoever writes the page's address must not be able to add a server to the broadcaster's link.
    [
      `http://${host.ip}:7350/#ticket=${mint(shop.privateKey, link, "lure", 3600)}&edge=${site.url}`,
      "bad-link",
    ],
  ]) {
    const page = await open(seats[0].profile, url);
    const seen = await until(page, (it) => it.state === state);
    assert.deepEqual(seen.sightings, []);
    if (words) await page.getByText(words).waitFor();
    await page.close();
  }
});
