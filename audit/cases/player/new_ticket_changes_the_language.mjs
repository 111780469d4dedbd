// A viewer chooses French in the menu, and the site renews the element's `ticket`. They must go on hearing French.
// Control: a page that keeps its ticket.
/* global ear, parts -- the page has them */
import { chromium, isLive, richClip, rig, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, finish, framesOf, sleep } = rig;

/** Runs in the page. */
async function pitch() {
  if (!window.ear) {
    const context = new AudioContext();
    window.ear = new AnalyserNode(context, { smoothingTimeConstant: 0 });
    context.createMediaElementSource(parts().video).connect(ear);
  }
  const levels = new Uint8Array(ear.frequencyBinCount);
  for (let nth = 0; nth < 20 && Math.max(...levels) < 100; nth++) {
    await new Promise((resolve) => setTimeout(resolve, 500));
    ear.getByteFrequencyData(levels);
  }
  return Math.round((levels.indexOf(Math.max(...levels)) * ear.context.sampleRate) / ear.fftSize);
}
const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit"], framesOf(richClip()));
const browser = await chromium();
async function hear(renews) {
  const page = await browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin)}"`));
  await page.need(isLive);
  await page.getByLabel("Language").selectOption({ label: "Français" });
  await sleep(10_000);
  const before = await page.evaluate(pitch);
  if (renews) await page.evaluate(`el().setAttribute("ticket", "${ticketOf(origin)}")`);
  await sleep(12_000);
  return [before, await page.evaluate(pitch)];
}
const [control, renewed] = await Promise.all([hear(false), hear(true)]);
const isFrench = (hz) => Math.abs(hz - 1760) < 100;
finish(![...control, renewed[0]].every(isFrench) ? 2 : isFrench(renewed[1]) ? 0 : 1,
  `French is 1760 Hz and English 440. The control heard ${control.join(" then ")}, and the renewed page ${renewed.join(" then ")}`);
