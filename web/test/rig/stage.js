// A small broadcast for one test, on a kind network, which is cleared away when the test ends.

import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { DIST, Origin, startSite } from "./broadcast.js";
import { launch, newProfile, open, read, until } from "./browser.js";
import { loadClip } from "./clip.js";
import { Network, here } from "./network.js";
import { eventually } from "./polling.js";

const LINK = { delay_ms: 5 };
const SCREENS = { desktop: { width: 1280, height: 800 }, phone: { width: 375, height: 667 } };

export class Stage {
  network = new Network();

  constructor(test) {
    this.network.closeAfter(test);
  }

  host(link = {}) {
    return this.network.addHost({ ...LINK, ...link });
  }

  async origin(...flags) {
    return Origin.start(await this.host(), loadClip(120), flags);
  }

  async site(...folders) {
    return (await startSite(await this.host(), ...folders, DIST)).url;
  }

  /** A browser of its own, behind a home router. */
  async profile(link = {}, options = {}) {
    const host = await this.host({ filters: true, ...link });
    return Object.assign(await newProfile(await launch(host), options), { host });
  }

  async visit(url, link) {
    return open(await this.profile(link), url);
  }
}

/** Waits until two more seconds of video have been on screen, all in order. */
export async function expectMotion(page) {
  const before = (await until(page, () => true)).sightings.length;
  const seen = await until(page, ({ sightings }) => sightings.length >= before + 10);
  const frames = seen.sightings.map(({ frame }) => frame);
  assert.deepEqual(
    frames,
    [...frames].sort((a, b) => a - b),
  );
  assert(frames.at(-1) > frames[before]);
  assert.equal(page.errors, undefined);
  return seen;
}

/**
 * Whichever of `pages` first forwards `bytes` more. The origin divides its seeding by their uplinks,
 * so the first to come may be the one that is fed. See journal 870.
 */
export async function giverAmong(pages, bytes) {
  const totals = () => Promise.all(pages.map(async (page) => (await read(page)).forwarded ?? 0));
  const before = await totals();
  const hasGiven = (total, nth) => total > before[nth] + bytes;
  return pages[(await eventually(totals, (now) => now.some(hasGiven))).findIndex(hasGiven)];
}

/**
 * Waits until over half of all that `taker` has received is from `giver`, and checks that it plays so.
 * Its picture alone proves nothing of the giver, if the origin has room for both.
 */
export async function expectToCarry(giver, taker) {
  await expectMotion(taker);
  const totals = async () => [(await read(giver)).forwarded, (await read(taker)).received];
  await eventually(totals, ([given, received]) => given > received / 2 && received > 1e6);
  await expectMotion(taker);
}

/** Waits for a state, checks its words, and keeps pictures of it in reports/browser. */
export async function expectState(page, state, words) {
  await until(page, (seen) => seen.state === state);
  await page.getByText(words).first().waitFor();
  const folder = here("../../../reports/browser");
  mkdirSync(folder, { recursive: true });
  const original = page.viewportSize();
  for (const [screen, size] of Object.entries(SCREENS)) {
    await page.setViewportSize(size);
    await page.screenshot({ path: `${folder}/${state}-${screen}.png` });
    const overflows = await page.evaluate(() => document.documentElement.scrollWidth > innerWidth);
    assert(!overflows, `${state} fits on a ${screen}`);
  }
  await page.setViewportSize(original);
}
