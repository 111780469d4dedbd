// What kind of browser this is. Engines differ in how they treat long frames, holes and changes of
// speed, and have no way to say so. A user agent does not tell them apart: a Samsung's has no "Chrome".

/** Safari, every browser on an iPhone, and many set-top boxes. */
export const isWebKit = () => "webkitConvertPointFromNodeToPage" in globalThis;

export const isFirefox = () => "mozInnerScreenX" in globalThis;

export const isChromium = () =>
  !isWebKit() && "webkitDecodedFrameCount" in (globalThis.HTMLVideoElement?.prototype ?? {});

/** A large Android tablet has a desktop's user agent. */
export const isHandheld = () =>
  "orientation" in globalThis || /Android|Mobile/.test(navigator.userAgent);

/** No feature marks a television, but for its maker's own objects, which only an installed app may have. */
export const isTelevision = () =>
  ["tizen", "webapis", "webOS", "PalmSystem"].some((name) => name in globalThis) ||
  /\b(Smart-?|Hbb|Google|Android)?TV\b|Tizen|Web[0O]S|\bAFT[A-Z]|CrKey|BRAVIA|VIDAA/i.test(
    navigator.userAgent,
  );
