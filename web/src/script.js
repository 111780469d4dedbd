// What a script tag loads: the element, and the library as the global `Swarmcast`.

import "./element.js";
import { Swarmcast } from "./index.js";

globalThis.Swarmcast = Swarmcast;
