// A viewer's machine changes network at once, as from Wi-Fi to a phone's data, and every link of its dies.
// Chromium must not stand still for over 2 s, nor skip that much. Control: the 8 s before the change.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { ELEMENT, FPS, Origin, SCRATCH, SWARMCAST, chromium, clip, finish, framesOf, sh, site, sleep } from "./rig.mjs";

/** Another network namespace, on network number `first`. */
async function machine(first) {
  const holder = spawn("unshare", ["--net", "sh", "-c", "echo; exec cat"]);
  await once(holder.stdout, "data");
  const there = `nsenter -t ${holder.pid} -n`;
  const plug = (nth) =>
    sh(`ip link add o${nth} type veth peer name e${nth} netns ${holder.pid}
        ip addr add 198.18.${nth}.1/24 dev o${nth}; ip link set o${nth} up
        ${there} sh -ec 'ip link set lo up; ip addr add 198.18.${nth}.2/24 dev e${nth}
          ip link set e${nth} up; ip route replace default via 198.18.${nth}.1'`);
  plug(first);
  const move = () => {
    plug(first + 1);
    sh(`ip link del o${first}`);
  };
  return { there, move };
}

sh("sysctl -qw net.ipv4.ip_forward=1");
const origin = await Origin.start([], framesOf(clip({ seconds: 90 })));
for (const nth of [10, 12, 14]) {
  const { there } = await machine(nth);
  spawn("sh", ["-c", `exec ${there} ${SWARMCAST} watch '${origin.link}' --no-port-mapping`], { stdio: "ignore" });
}
const laptop = await machine(20);
const executablePath = `${SCRATCH}/chromium`;
writeFileSync(executablePath, `#!/bin/sh\nexec ${laptop.there} ${process.env.CHROMIUM ?? "chromium"} "$@"\n`, { mode: 0o755 });
const page = await (await chromium({ executablePath })).open(`${site({ "/a.html": ELEMENT(origin.link, "muted") })}/a.html`);
await page.live();
await sleep(12_000);

/** The longest that the picture stands still in so many `seconds`, and the longest skip. */
async function watch(seconds) {
  let [last, still, skipped] = [await page.look(), 0, 0];
  for (const began = Date.now(); Date.now() - began < 1000 * seconds; await sleep(50)) {
    const now = await page.look();
    still = Math.max(still, (now.at - last.at) / 1000);
    if (now.frame > last.frame) [skipped, last] = [Math.max(skipped, (now.frame - last.frame) / FPS), now];
  }
  return { isSmooth: still < 2 && skipped < 2, words: `stood still for ${still.toFixed(1)} s and skipped ${skipped.toFixed(1)} s` };
}

const before = await watch(8);
if (!before.isSmooth) finish(2, `before the change, it ${before.words}`);
laptop.move();
const after = await watch(12);
finish(after.isSmooth ? 0 : 1, `Chromium ${after.words}`);
