// All of rewinding but its gate. It is downloaded only for a stream that allows it.

export { Controls } from "./controls.js";
export { Rewinder } from "./rewinder.js";
