// The npm package loads its core, mpegts.js and its rewinding by `import()`, and Firefox remembers that an import has failed.
// So one failed download, as in a moment without a network, is final for that page, however often the player or the site tries again.
// The site is web/README.md's first example, built by Vite. Its server fails the first request for one file, and no other.
// Control: the same faults for the script tag's build, which has another address for each attempt, and the bundle with no fault.
import { execFileSync } from "node:child_process";
import { existsSync, mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname } from "node:path";
import { firefox, isLive, rig } from "../player/_player.mjs";

const { IP, LIBRARY, Origin, SCRATCH, WEB, clip, finish, framesOf, sleep } = rig;
const origin = await Origin.start(["--rewind", "10min"], framesOf(clip()));

const project = `${SCRATCH}/site`;
mkdirSync(`${project}/node_modules`, { recursive: true });
symlinkSync(WEB, `${project}/node_modules/swarmcast`);
writeFileSync(`${project}/index.html`, `<video controls autoplay playsinline></video><script type="module" src="main.js"></script>`);
writeFileSync(`${project}/main.js`, `import { Swarmcast } from "swarmcast";
  window.player = new Swarmcast(); player.attachMedia(document.querySelector("video")); player.loadSource("${origin.link}");`);
execFileSync(`${WEB}/node_modules/.bin/vite`, ["build", "--logLevel", "error"], { cwd: project });

const TYPES = { ".js": "text/javascript", ".wasm": "application/wasm", "": "text/html" };
let port = 8000;
/** Whether the page plays and can rewind, 25 s after one request for `file` has failed. After an error the site loads the link again. */
async function visit(build, name, file) {
  let [asked, html] = [0, ""];
  createServer((request, response) => {
    const { pathname } = new URL(request.url, "http://site");
    if (file?.test(pathname) && asked++ === 0) return response.writeHead(503).end();
    const path = `${build === "bundle" ? `${project}/dist` : `${WEB}/dist`}${pathname === "/" ? "/index.html" : pathname}`;
    if (!existsSync(path)) return response.writeHead(404).end();
    response.setHeader("Content-Type", TYPES[extname(pathname)]);
    response.end(pathname === "/" ? html : readFileSync(path));
  }).listen(++port);
  const url = `http://${IP}:${port}/`;
  const own = build === "bundle" ? readFileSync(`${project}/dist/index.html`, "utf8") : LIBRARY(origin.link);
  const page = await firefox(own, async (published) => {
    html = await (await fetch(published)).text();
    return rig.firefox(url);
  });
  await page.now();
  let reloads = 0;
  for (const end = Date.now() + 25_000; Date.now() < end; await sleep(2000)) {
    if ((await page.now()).state === "no-core") (reloads++, await page.evaluate(`player.loadSource("${origin.link}")`));
  }
  const it = await page.now();
  if (file && asked === 0) finish(2, `${build}: ${name} was never asked for`);
  process.kill(-page.child.pid, "SIGKILL");
  console.log(`${build}, ${name}: state ${it.state}, ${it.timeline ? "a" : "no"} timeline, ${asked} requests for it, ${reloads} more loadSource()`);
  return isLive(it) && Boolean(it.timeline);
}
const controls = await Promise.all([visit("bundle", "no fault"), visit("script", "the core", /swarmcast\.wasm/),
  visit("script", "mpegts.js", /swarmcast-ts/), visit("script", "rewinding", /swarmcast-rewind/)]);
const bundles = await Promise.all([visit("bundle", "the core", /core_bg\.wasm/), visit("bundle", "mpegts.js", /mpegts/), visit("bundle", "rewinding", /rewind-/)]);
if (controls.includes(false)) finish(2, "a control did not play, or could not rewind");
const lost = bundles.filter((it) => !it).length;
finish(lost ? 1 : 0, `${lost} of 3 bundled pages never got over one failed download`);
