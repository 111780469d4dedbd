// Waiting for something to happen outside a page, however busy the machine.

import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

/** Waits until what `look` gives passes `test`, and returns it. */
export async function eventually(look, test = Boolean) {
  for (const began = Date.now(); ; await sleep(200)) {
    const seen = await look();
    if (test(seen)) return seen;
    if (Date.now() - began > 90_000) {
      throw new Error(`never ${test === Boolean ? look : test}: ${JSON.stringify(seen)}`);
    }
  }
}

/** The body that `host` gets from `url`. It is empty after an error. */
export const download = (host, url) =>
  buffer(host.spawn("curl", ["--silent", "--fail", "--noproxy", "*", url]).stdout);
