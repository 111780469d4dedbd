// What the core needs of a browser. The build and `polyfills.js` see to the rest.

const NEEDED = ["WebAssembly", "Worker", "MessageChannel", "TextDecoder", "fetch", "crypto"];

/** The last to come was a way to stop a fetch, in Chromium 66. */
export const canRunCore = () =>
  NEEDED.every((name) => Reflect.get(globalThis, name)) &&
  "signal" in (globalThis.Request?.prototype ?? {});

/** A blocker may leave a function in its place that can make no connection. */
export const hasWebRtc = () =>
  typeof RTCPeerConnection === "function" &&
  "setLocalDescription" in (RTCPeerConnection.prototype ?? {});
