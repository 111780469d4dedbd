// With --rewind, the standby is parted from the origin and loses its pipe, so its /status comes to say "over". At half-time
// a page that is watching the origin then says that the match has ended (P45, P101). Control: the standby keeps its pipe.
// For audit/cases/player.
import { spawn } from "node:child_process";
import { canRewind, chromium, line, rig, story } from "./_player.mjs";
const { ELEMENT, FPS, IP, Origin, SWARMCAST, clip, finish, framesOf, sh, sleep } = rig;

const [frames, browser] = [framesOf(clip()), await chromium()];
async function isToldOfEnd(nth, machine, losesPipe) {
  const [other, inside] = [`198.18.${nth}.2:7350`, `nsenter --net --target ${machine.pid}`];
  const flags = ["--repackage", "--cap", "100Mbit", "--rewind", "1h"];
  const origin = await Origin.start([...flags, "--standby", other], frames);
  const words = `${inside} ${SWARMCAST} origin --data ${origin.data}-b --key ${origin.data}/key --listen ${other} --standby-for ${IP}:${origin.port}`;
  const standby = spawn("nsenter", [...words.split(" ").slice(1), ...flags], { stdio: ["pipe", "ignore", "ignore"] });
  origin.edit = (packets, frame) => (frame >= 70 * FPS && frame < 92 * FPS ? [] : packets);
  rig.play(frames, { began: origin.began, edit: origin.edit, input: standby.stdin.on("error", () => {}) });
  const at = (second) => sleep(Math.max(0, origin.began + 1000 * second - Date.now()));
  await at(8);
  sh(`${inside} nft 'table ip cut { chain o { type filter hook output priority 0; meta l4proto { tcp, udp } th dport ${origin.port} drop; };
    chain i { type filter hook input priority 0; udp sport ${origin.port} drop; }; }'`);
  await at(14);
  if (losesPipe) standby.stdin.end();
  await at(55);
  const page = await browser.show(ELEMENT(origin.link));
  const began = (await page.need(canRewind, 14)).at;
  await at(85);
  console.log(await Promise.all([`${IP}:${origin.port}`, other].map((it) => fetch(`http://${it}/status`).then(async (it) => (await it.json()).state, () => "down"))));
  await at(102);
  const seen = await page.since(began);
  console.log(`${losesPipe ? "fault" : "control"}:\n${story(seen)}`);
  return seen.some((it) => it.state === "ended");
}
const machines = [await line(), await line()];
const [control, fault] = await Promise.all(machines.map((it, nth) => isToldOfEnd(nth + 1, it, nth === 1)));
finish(control ? 2 : fault ? 1 : 0, `told of an end at half-time: ${fault}, and ${control} in the control`);
