// A viewer pauses, the match ends, and the ticket expires. 15 s later they press play, and get the replay, for which a
// ticket must still be good (P532, P66). Control: a viewer who seeks there instead is refused. For audit/cases/player.
import { canRewind, chromium, rig, story, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const [frames, browser] = [framesOf(clip()), await chromium()];
const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"], frames);
const expiry = Date.now() + 70_000;
const pages = await Promise.all([0, 1].map(() => browser.show(ELEMENT(origin.link, `ticket="${ticketOf(origin, "--valid", "70s")}"`))));
await Promise.all(pages.map((it) => it.need(canRewind).then(() => it.evaluate(`press(".pause")`))));
await sleep(expiry - 8000 - Date.now());
origin.input.end();
await sleep(23_000);
const at = Date.now();
await pages[0].evaluate("pl().seek(pl().timeline.position), void pl().play()");
await pages[1].evaluate("void pl().play()");
await sleep(20_000);
for (const page of pages) console.log(`${story(await page.since(at))}\n`);
const [control, resumed] = await Promise.all(pages.map(async (it) => (await it.now()).state));
finish(control !== "ticket-expired" ? 2 : resumed === "replay" ? 1 : 0, `20 s on, the page is in ${resumed}, and the control in ${control}`);
