// A break and the end, as those see them who were already watching, or who have rewound.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { DIST } from "./rig/broadcast.js";
import { until } from "./rig/browser.js";
import { FRAMES_PER_S, clipPath } from "./rig/clip.js";
import { serve } from "./rig/matches.js";
import { act, playOn, visit } from "./rig/rewind.js";
import { Stage, expectMotion } from "./rig/stage.js";

const lastShown = (page) => page.evaluate("shown.at(-1).frame");

/** A match whose encoder leaves after a few seconds, and a viewer who has watched it to there. */
async function firstHalf(t) {
  const stage = new Stage(t);
  const { stream, publish } = await serve(await stage.host(), "--cap 60Mbit --rewind 1h");
  const cup = await stream("add", "cup");
  const encoder = publish(cup);
  const page = await visit(stage, cup.page);
  await playOn(page, "live", 6 * FRAMES_PER_S);
  encoder.kill("SIGKILL");
  await until(page, ({ state }) => state === "interrupted");
  return { stream, page, last: await lastShown(page), join: () => visit(stage, cup.page) };
}

// Encoding a clip would hold up a test that is already broadcasting.
clipPath(120);

describe("half-time", { concurrency: true }, () => {
  test("a plain origin's viewer is told of it, and plays on after it", async (t) => {
    const stage = new Stage(t);
    const origin = await stage.origin("--cap", "20Mbit", "--page", DIST);
    const page = await stage.visit(`http://${origin.host.ip}:7350/`);
    await expectMotion(page);
    origin.process.stdin.write = () => {};
    await page.getByText("interrupted or over").waitFor();
    delete origin.process.stdin.write;
    await expectMotion(page);
    await until(page, ({ state }) => state === "live");
  });

  test("a newcomer can watch the whole first half, with a double click too", async (t) => {
    const { last, join } = await firstHalf(t);
    const page = await join();
    await page.locator(".watch-again").dblclick({ delay: 150 });
    await playOn(page, "behind");
    assert(!(await page.evaluate(() => document.fullscreenElement)));
    await until(page, ({ state }) => state === "interrupted");
    const reached = await lastShown(page);
    assert(reached > last - 0.5 * FRAMES_PER_S, `it stopped at frame ${reached} of ${last}`);
  });

  test("a rewound viewer who waits at the last frame is not told to wait on after the end", async (t) => {
    const { stream, page, join } = await firstHalf(t);
    const rewound = await join();
    await act(rewound, (it) => it.seek(0), "behind");
    await until(rewound, ({ state }) => state === "interrupted");
    await rewound.waitForTimeout(15_000);
    await rewound.locator("swarmcast-player").evaluate((it) => {
      window.states = [];
      it.addEventListener("statechange", ({ detail }) => window.states.push(detail));
    });
    await stream("end", "cup");
    await Promise.all([page, rewound].map((it) => until(it, ({ state }) => state === "ended")));
    assert(!(await rewound.evaluate("states")).includes("waiting"));
  });
});
