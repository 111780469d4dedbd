// The button that hands a broadcast to a television, by the Remote Playback API: Cast, or AirPlay.
//
// A television can be given only an address. So that is put in a hidden video element, which fetches
// nothing, and so takes no lease, until the button is pressed.

const CHOOSING_MS = 15_000;

/**
 * @param {HTMLElement} button
 * @param {string} url
 * @param {(isCasting: boolean) => void} onChange
 * @param {AbortSignal} signal
 */
export function offerCasting(button, url, onChange, signal) {
  const video = document.createElement("video");
  const { remote } = video;
  if (!remote) return;
  const reset = () => Object.assign(video, { preload: "none", muted: true, src: url });
  const show = (/** @type {boolean} */ isOffered) => signal.aborted || (button.hidden = !isOffered);
  const follow = () => {
    const isCasting = remote.state === "connected";
    if (isCasting) video.muted = false;
    else reset();
    button.setAttribute("aria-pressed", `${isCasting}`);
    onChange(isCasting);
  };
  const choose = async () => {
    video.play().catch(() => {});
    await remote.prompt().catch(() => {});
    // Safari does not wait for the choice, and nothing says that none was made.
    setTimeout(() => signal.aborted || remote.state !== "disconnected" || reset(), CHOOSING_MS);
  };
  button.after(Object.assign(reset(), { hidden: true, playsInline: true }));
  // A browser that cannot watch for televisions looks for them when the button is pressed.
  remote.watchAvailability(show).catch(({ name }) => show(name === "NotSupportedError"));
  for (const event of ["connect", "disconnect"]) remote.addEventListener(event, follow, { signal });
  button.addEventListener("click", choose, { signal });
  signal.addEventListener("abort", () => {
    button.hidden = true;
    button.removeAttribute("aria-pressed");
    remote.cancelWatchAvailability().catch(() => {});
    video.remove();
    video.removeAttribute("src");
    video.load();
  });
}
