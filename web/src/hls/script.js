// What a script tag loads: the global `SwarmcastHls`.

import { attachSwarm } from "./index.js";
// Imported now for its side effect: it notes where this script is, since the core is beside it.
import "#core-source";

globalThis.SwarmcastHls = { attachSwarm };
