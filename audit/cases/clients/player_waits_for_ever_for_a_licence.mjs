// The manual says that a player which gets no licence is in the state `no-key`. If the licence server leaves the first request unanswered,
// or answers with other keys, the page says "Waiting for the picture…" for good. It fires no error, and never asks again,
// though the server would answer every later request well.
// Controls: a server that gives the key, which plays, and one that refuses, which gives `no-key`.
import { chromium, publish, rig } from "../player/_player.mjs";
import { decoded, encrypted, licences, secure } from "./_encrypted.mjs";

const { ELEMENT, finish, sleep } = rig;
const [origin, browser] = [await encrypted(), await chromium()];
const runs = {
  "gives the key": () => "key",
  refuses: () => 403,
  "never answers the first request": (nth) => (nth ? "key" : "silence"),
  "first answers with another key": (nth) => (nth ? "key" : "none"),
};
const [given, refused, ...faults] = await Promise.all(Object.entries(runs).map(async ([name, answer]) => {
  const server = licences(answer);
  const page = await browser.visit(secure(publish(ELEMENT(origin.link, `muted license-url="${server.url}"`))));
  await sleep(60_000);
  const [{ state, heading }, pictures] = [await page.now(), await decoded(page)];
  console.log(`a server that ${name}: after 60 s, state ${state} "${heading}", ${pictures} pictures, ${server.asked} requests`);
  if (server.asked === 0) finish(2, "no licence was asked for");
  return { state, pictures };
}));
if (given.pictures === 0 || refused.state !== "no-key") finish(2, "a control failed");
const stuck = faults.filter((it) => it.pictures === 0 && it.state !== "no-key").length;
finish(stuck ? 1 : 0, `${stuck} of ${faults.length} pages neither played nor said no-key`);
