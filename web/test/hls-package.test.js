// The loader for hls.js, as somebody gets it who has only the npm package.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Origin, scratchFolder } from "./rig/broadcast.js";
import { open } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { ffmpeg } from "./rig/hls/packagers.js";
import { HlsService } from "./rig/hls/service.js";
import { Project } from "./rig/project.js";
import { Stage, expectMotion } from "./rig/stage.js";

test("the example saves under Vite, and our own player refuses its link", async (t) => {
  const stage = new Stage(t);
  const project = new Project(stage.network);
  const options = { seconds: 2, hasQueries: false };
  const service = await HlsService.start(await stage.host(), loadClip(120), ffmpeg, options);
  const input = ["--input", service.url(), "--public-input"];
  const { link } = await Origin.start(await stage.host(), undefined, input);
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

test("an origin follows HTTPS only if it trusts the certificate", async (t) => {
  const stage = new Stage(t);
  const [host, pem] = [await stage.host(), `${scratchFolder(stage.network)}/tls.pem`];
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test
    -keyout ${pem} -out ${pem} -addext subjectAltName=IP:${host.ip}
    -addext basicConstraints=critical,CA:FALSE`;
  execFileSync("openssl", request.split(/\s+/), { stdio: "ignore" });
  const nginx = `listen 443 ssl; ssl_certificate ${pem}; ssl_certificate_key ${pem};`;
  const service = await HlsService.start(host, loadClip(120), ffmpeg, { seconds: 2, nginx });
  const expectToSay = async (words) => {
    const input = ["--input", service.url().replace("http:", "https:"), "--public-input"];
    const { log } = (await Origin.start(await stage.host(), undefined, input)).process;
    for (const began = Date.now(); !log.some((line) => words.test(line)); await sleep(100)) {
      assert(Date.now() - began < 60_000, log.join("\n"));
    }
  };
  await expectToSay(/Waiting for https:.*certificate/);
  process.env.SSL_CERT_FILE = pem;
  await expectToSay(/^live: .* [1-9]\d* generations/);
});
