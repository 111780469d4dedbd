// A viewer listens in a background tab, and the encoder's sound is away for 6 s. Chromium pauses a hidden
// video that has no sound track, and the player took that for the viewer's pause. Needs Xvfb.
// Control: a hidden tab whose sound does not stop.
import { spawn } from "node:child_process";
import { AUDIO_PID, ELEMENT, Origin, SCRATCH, clip, finish, framesOf, pidOf, site, sleep, until } from "./rig.mjs";

const frames = framesOf(clip());
const cases = [{ name: "control", flags: [] }, { name: "MPEG-TS", flags: [] }, { name: "CMAF", flags: ["--repackage"] }];
for (const it of cases) it.origin = await Origin.start(it.flags, frames);
// It does not read the picture, since Chromium goes on playing a video that a script copies.
const page = ({ name, origin }) => ELEMENT(origin.link) + `<title>${name}</title><script>setInterval(() => {
  const element = document.querySelector("swarmcast-player");
  const { paused, webkitAudioDecodedByteCount: sound } = element.shadowRoot.querySelector("video");
  console.log("report " + btoa(JSON.stringify({ name: "${name}", state: element.state, hidden: document.hidden, paused, sound })));
}, 500)</script>`;
const url = site({ "/blank.html": "<title>blank</title>", ...Object.fromEntries(cases.map((it) => [`/${it.name}.html`, page(it)])) });
spawn("Xvfb", [":9", "-nolock", "-nolisten", "unix", "-screen", "0", "800x600x24"], { stdio: "ignore" });
await sleep(1500);
const flags = `--no-sandbox --disable-gpu --no-first-run --user-data-dir=${SCRATCH}/profile --enable-logging=stderr --remote-debugging-port=9222
  --autoplay-policy=no-user-gesture-required --disable-features=WebRtcHideLocalIpsWithMdns`.split(/\s+/);
const browser = spawn("chromium", [...flags, ...cases.map((it) => `${url}/${it.name}.html`), `${url}/blank.html`],
  { env: { ...process.env, DISPLAY: ":9", HOME: SCRATCH, TMPDIR: SCRATCH }, stdio: ["ignore", "ignore", "pipe"] });
const last = {};
browser.stderr.on("data", (text) => {
  for (const [, encoded] of String(text).matchAll(/report ([\w+/=]+)"/g)) {
    const report = JSON.parse(atob(encoded));
    last[report.name] = report;
  }
});
async function bringForward(title) {
  const tabs = await (await fetch("http://127.0.0.1:9222/json")).json();
  await fetch(`http://127.0.0.1:9222/json/activate/${tabs.find((it) => it.title === title).id}`);
}
await until(() => cases.every(({ name }) => last[name]), 60);
for (const { name } of cases) {
  await bringForward(name);
  await until(() => last[name].state === "live", 60);
}
await bringForward("blank");
await sleep(8000);
for (const { origin } of cases.slice(1)) origin.edit = (packets) => packets.filter((it) => pidOf(it) !== AUDIO_PID);
await sleep(6000);
for (const { origin } of cases) origin.edit = undefined;
await sleep(12_000);
const before = { ...last };
await sleep(3000);
for (const it of cases) {
  const { state, hidden, paused, sound } = last[it.name];
  if (!hidden) finish(2, `${it.name} was not hidden`);
  it.isHeard = !paused && sound > before[it.name].sound;
  console.log(`${it.name}: 15 s after the gap it is ${state}, and ${it.isHeard ? "has sound" : "silent"}`);
}
if (!cases[0].isHeard) finish(2, "the control went silent");
const silent = cases.filter((it) => !it.isHeard).map((it) => it.name);
finish(silent.length ? 1 : 0, silent.length ? `the sound never came back: ${silent}` : "the sound came back");
