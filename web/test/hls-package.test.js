// The loader for hls.js, as somebody gets it who has only the npm package.

import { cpSync } from "node:fs";
import { test } from "node:test";
import { Origin } from "./rig/broadcast.js";
import { open } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { ffmpeg } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { Project } from "./rig/project.js";
import { Stage, expectMotion } from "./rig/stage.js";

test("the example saves under Vite, and our own player refuses its link", async (t) => {
  const stage = new Stage(t);
  const project = new Project(stage.network);
  const service = await HlsService.start(await stage.host(), loadClip(120), ffmpeg, { seconds: 2 });
  const { link } = await Origin.start(await stage.host(), undefined, ["--input", service.url()]);
  cpSync(`${project.installed}/examples/hls.html`, `${project.folder}/index.html`);
  const [site, profile] = [await stage.site(project.build()), await stage.profile()];
  await service.at(7);
  const page = await open(profile, `${site}/?playlist=${service.url("a")}#${link}`);
  await expectMotion(page);
  await page.getByText(/The swarm is live. It has supplied [1-9]\d%/).waitFor();
  await page.close();

  const own = await open(profile, `${await stage.site()}/#${link}`);
  await own.getByText("This link doesn’t work").first().waitFor();
});
