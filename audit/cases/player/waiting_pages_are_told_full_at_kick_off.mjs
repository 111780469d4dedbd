// Four pages wait for kick-off on a cap that has room for over a hundred. None may be told that the broadcast is full
// (P17, P101). Control: as many that are opened just after kick-off.
import { chromium, line, rig } from "./_player.mjs";
import { feed, pair } from "./_pair.mjs";
const { ELEMENT, FPS, clip, finish, framesOf, sleep } = rig;

const frames = framesOf(clip()).slice(0, 12 * FPS);
const [server] = await pair("--cap 100Mbit", { input: "rtmp", isAlone: true });
const browser = await chromium(await line());
async function toldFull(name, waitsMs) {
  const [match, pages] = [await server.stream("add", name, "--bitrate", "600kbit"), []];
  let fed = !waitsMs && feed(match, frames);
  await sleep(1500);
  for (; pages.length < 4; await sleep(waitsMs ? 2000 : 0)) pages.push(await browser.show(ELEMENT(match.link)));
  await sleep(waitsMs);
  await (fed ||= feed(match, frames)).done;
  let count = 0;
  for (const page of pages) {
    const told = (await page.evaluate("told")).filter((it) => it.at > fed.began);
    console.log(`${name}: ${told.map((it) => `${it.state} at ${((it.at - fed.began) / 1000).toFixed(1)} s`).join(", ")}`);
    count += told.some((it) => it.state === "full");
    await page.close();
  }
  await server.stream("end", name);
  return count;
}
const control = await toldFull("control", 0);
const tried = (await toldFull("first", 8000)) + (await toldFull("second", 11_000)) + (await toldFull("third", 14_000));
finish(control ? 2 : tried ? 1 : 0, `${tried} pages of 12 were told that it was full, and ${control} of 4 in the control`);
