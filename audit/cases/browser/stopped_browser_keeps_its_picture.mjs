// A browser is stopped for 12 s, as in a laptop's sleep. Its last picture is then what the screen
// holds at the instant of waking, before any of the page can run. Needs Xvfb.
// Control: the stream stops for as long, and the browser runs on.
import { LIBRARY, Origin, clip, desktop, finish, framesOf, sh, site, sleep } from "./rig.mjs";

const origin = await Origin.start([], framesOf(clip()));
const { browser, showsPicture } = await desktop();
const page = await browser.open(`${site({ "/a.html": LIBRARY(origin.link) })}/a.html`);

async function isPictureLeftAfter(fault) {
  await page.live();
  await sleep(3000);
  if (!showsPicture()) finish(2, "there was no picture to begin with");
  fault();
  await sleep(12_000);
  return showsPicture();
}
if (await isPictureLeftAfter(() => (origin.edit = () => []))) finish(2, "the control kept its picture too");
origin.edit = undefined;
const group = -sh("ps -eo pgid,args | awk '/[-]-on-desktop/ { print $1; exit }'");
const isLeft = await isPictureLeftAfter(() => process.kill(group, "SIGSTOP"));
finish(isLeft ? 1 : 0, `a picture over 12 s old was ${isLeft ? "" : "not "}on the screen as the browser woke`);
