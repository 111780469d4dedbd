// The shipped programs and real browsers play a scenario on many machines. See docs/contributor/rig.md.

import { parseArgs } from "node:util";

const USAGE = `node web/test/machines/main.js
  prepare FOLDER --scenario FILE --machines FILE [--site FOLDER | --hls swarmcast|alone]
  run     FOLDER --machine INDEX --start UNIX_SECONDS --records FOLDER [--real-network]
  report  FOLDER --records FOLDER [--json FILE]`;

const text = { type: "string" };
const { positionals, values } = parseArgs({
  allowPositionals: true,
  options: {
    ...{ scenario: text, machines: text, machine: text, start: text, records: text, json: text },
    ...{ site: text, hls: text },
    "real-network": { type: "boolean" },
  },
});
const NEEDS = {
  prepare: ["scenario", "machines"],
  run: ["machine", "start", "records"],
  report: ["records"],
};
const [command, folder] = positionals;
if (!folder || !NEEDS[command]?.every((flag) => flag in values)) {
  console.error(USAGE);
  process.exit(2);
}
const { default: perform } = await import(`./${command}.js`);
await perform(folder, values);
// A browser that was frozen when the run ended would keep us waiting.
process.exit();
