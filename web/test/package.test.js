// The npm package, as somebody gets it who has only the tarball and its README.

import assert from "node:assert/strict";
import { cpSync } from "node:fs";
import { test } from "node:test";
import { open } from "./rig/browser.js";
import { Project } from "./rig/project.js";
import { Stage, expectMotion, giverAmong } from "./rig/stage.js";

async function expectToPlay(profile, url) {
  const page = await open(profile, url);
  await expectMotion(page);
  await page.close();
}

test("the README's pages play: under Vite, built by Vite, and with no bundler", async (t) => {
  const stage = new Stage(t);
  const project = new Project(stage.network);
  const [{ link }, profile] = [await stage.origin("--cap", "20Mbit"), await stage.profile()];
  const [bundled, bare] = project.readme("html", link);
  project.write("index.html", bundled);
  project.write("main.js", project.readme("js", link)[0]);
  await expectToPlay(profile, await project.develop(await stage.host()));
  await expectToPlay(profile, await stage.site(project.build()));

  project.write("bare/index.html", bare);
  cpSync(`${project.installed}/dist`, `${project.folder}/bare/swarmcast`, { recursive: true });
  await expectToPlay(profile, await stage.site(`${project.folder}/bare`));
});

test("two pages that Vite built from the package feed each other by RTP", async (t) => {
  const stage = new Stage(t);
  const [project, { link }] = [new Project(stage.network), await stage.origin("--cap", "4Mbit")];
  project.write("index.html", project.readme("html", link)[0]);
  project.write("main.js", `${project.readme("js", link)[0]} window.player = player;`);
  const url = await stage.site(project.build());
  const first = await stage.visit(url);
  await expectMotion(first);
  const second = await stage.visit(url);
  await expectMotion(second);
  const giver = (await giverAmong([first, second], 500_000)).context();
  assert((await giver.host.traffic()).kinds["video rtp"][1] > 400_000);
});

test("the examples play, and Plyr's button pauses", async (t) => {
  const stage = new Stage(t);
  const project = new Project(stage.network);
  const [{ link }, profile] = [await stage.origin("--cap", "20Mbit"), await stage.profile()];
  cpSync(`${project.installed}/examples`, project.folder, { recursive: true });
  const site = await project.develop(await stage.host());
  await expectToPlay(profile, `${site}/plain.html#${link}`);
  await expectToPlay(profile, `${site}/react.html#${link}`);
  const page = await open(profile, `${site}/plyr.html#${link}`);
  await expectMotion(page);
  await page.locator(".plyr").hover();
  await page.locator(".plyr__controls [data-plyr=play]").click();
  await page.getByRole("status").getByText("Paused").waitFor();
});

test("a server can import it, and its types accept the README but not a mistake", (t) => {
  const project = new Project(new Stage(t).network);
  project.write(
    "server.js",
    `const before = Object.keys(globalThis).join();
     const { Swarmcast } = await import("swarmcast");
     await import("swarmcast/element");
     new Swarmcast().destroy();
     console.log(Swarmcast.isSupported(), before === Object.keys(globalThis).join());`,
  );
  assert.equal(project.run(process.execPath, "server.js"), "false true\n");

  project.write(
    "typed.ts",
    `${project.readme("ts").join("\n")}
     import "swarmcast/element";
     document.querySelector("swarmcast-player")?.player?.destroy();
     // @ts-expect-error
     player.on("stats", ({ state }) => state);`,
  );
  const flags = "--noEmit --strict --module nodenext --target es2022 typed.ts".split(" ");
  project.run(process.execPath, "node_modules/typescript/bin/tsc", ...flags);
});
