// A viewer watches to the end, and seeks back 10 s after the ticket has expired. For a replay a ticket
// must still be good (P532, P66). Control: a page that is opened then, with the same ticket, is refused.
import { canRewind, chromium, rig, ticketOf } from "./_player.mjs";
const { ELEMENT, Origin, clip, finish, framesOf, sleep } = rig;

const origin = await Origin.start(["--repackage", "--require-tickets", "--cap", "100Mbit", "--rewind", "1h"]);
const browser = await chromium();
const [html, expiry] = [ELEMENT(origin.link, `ticket="${ticketOf(origin, "--valid", "50s")}"`), Date.now() + 50_000];
const page = await browser.show(html);
origin.began = Date.now();
rig.play(framesOf(clip()), origin);
const { position } = (await page.need(canRewind)).timeline;
await sleep(expiry - 10_000 - Date.now());
origin.input.end();
await sleep(20_000);
await page.evaluate(`pl().seek(${position})`);
const control = await (await browser.show(html)).when((it) => it.state === "ticket-expired", 15);
await sleep(5000);
const { state } = await page.now();
finish(!control ? 2 : state === "replay" ? 1 : 0, `the page is in the state ${state}, and the control in ${control?.state}`);
