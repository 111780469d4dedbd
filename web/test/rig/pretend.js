// For tests with no browser: the features by which the player knows an engine.

/** @param {"Chromium" | "Firefox"} engine */
export function pretendToBe(engine) {
  const prototype = engine === "Chromium" ? { webkitDecodedFrameCount: 0 } : {};
  globalThis.HTMLVideoElement = { prototype };
  if (engine === "Firefox") globalThis.mozInnerScreenX = 0;
  else delete globalThis.mozInnerScreenX;
}
