// mpegts.js, which is downloaded only for a stream that is carried as MPEG-TS. See journal 1250.

import { importTransmuxer } from "#core-source";

const ATTEMPTS = 3;
const RETRY_MS = 500;

/**
 * The library, once it has come.
 * @type {any}
 */
export let mpegts;
/** @type {Promise<void> | undefined} */
let loading;

async function download() {
  for (let attempt = 1; !mpegts; attempt++) {
    try {
      mpegts = (await importTransmuxer()).default;
    } catch (error) {
      if (attempt === ATTEMPTS) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
  mpegts.LoggingControl.enableAll = false;
}

/** All the players on a page share one download. After a failure, the next call tries again. */
export function loadTransmuxer() {
  return (loading ??= download().finally(() => (loading = undefined)));
}
