// Everything that the player says. Each state has a mood, a badge, a heading and an explanation.

const ASK = "Ask the broadcaster for a new link.";
export const WRONG_KEY =
  "it is for another broadcast than its server has, or part of it is missing. Copy the whole link again, or ask the broadcaster for a new one";
export const NOT_OVER = "keep this page open, and it will carry on when the video returns";
export const REMOVED = "the broadcaster has taken it down";
export const DAMAGED_LINK = "part of it is missing or mistyped. Copy the whole link again";
export const NO_DOWNLOAD = "its files couldn’t be downloaded. Still trying";
export const NO_VIDEO_NOW =
  "no video is arriving just now. You’ll rejoin it live when there is some";
export const NO_UPLOAD =
  "keep this page open, and it will play if a place comes free. Those who upload get in first";
export const UNKNOWN_LINK =
  "its server has no broadcast at this link. If part of the link is missing, copy it again. Still trying";
export const BROWSER_FAULT =
  "this browser, or one of its extensions, stopped it. Reload the page, or try another browser";
export const NO_POST =
  "its server answers, but does not take the player’s requests. It may be busy, or a proxy or a filter may be blocking them. Still trying";
const WILL_GO_ON = "It will carry on from here by itself.";
const ticket = (heading) => ["stopped", "No entry", heading, ASK];

const STATES = {
  idle: ["ended", "Off", "", ""],
  connecting: ["busy", "Connecting", "Connecting…", "Finding other viewers to watch with."],
  "not-started": [
    "busy",
    "Off air",
    "The broadcast isn’t on air",
    "Keep this page open, and it will start by itself when there is video.",
  ],
  interrupted: [
    "busy",
    "Off air",
    "The broadcast is interrupted or over",
    "Keep this page open, and it will carry on if the video returns.",
  ],
  queued: ["busy", "In line", "You’re in line", "The picture will start as soon as there is room."],
  live: ["live", "Live", "", ""],
  paused: ["tap", "Paused", "Paused", "The broadcast goes on, and you’ll rejoin it live."],
  behind: ["live", "Behind", "", ""],
  replay: ["live", "Replay", "", ""],
  seeking: ["busy", "Loading", "Loading…", ""],
  "rewind-full": ["busy", "Busy", "Too many are rewinding just now", WILL_GO_ON],
  "rewind-unreachable": ["busy", "Offline", "Can’t reach the earlier video", WILL_GO_ON],
  tap: ["tap", "Live", "The broadcast is on", "Tap to watch."],
  waiting: ["busy", "Waiting", "Waiting for the picture…", "It will carry on by itself."],
  full: [
    "stopped",
    "Full",
    "This broadcast is full",
    "Keep this page open, and it will start if a place comes free.",
  ],
  shed: [
    "stopped",
    "Full",
    "The broadcast has run out of room",
    "Keep this page open, and it will carry on when a place comes free.",
  ],
  "too-slow": [
    "stopped",
    "Too slow",
    "Your connection is too slow for this broadcast",
    "Keep this page open, and it will start when the connection can keep up.",
  ],
  "no-path": [
    "stopped",
    "No route",
    "Your network can’t reach enough other viewers",
    "Mobile and office networks often block them. Try Wi-Fi, or keep this page open to wait for a place.",
  ],
  ended: ["ended", "Ended", "The broadcast has ended", "Thank you for watching."],
  unreachable: [
    "busy",
    "Offline",
    "Can’t reach the broadcast",
    "It may not have started, or you may be offline. Still trying.",
  ],
  blocked: [
    "busy",
    "Blocked",
    "Can’t connect to other viewers",
    "Your network, VPN or an extension may be blocking WebRTC. Still trying.",
  ],
  "ticket-missing": [
    "stopped",
    "No entry",
    "This broadcast needs a ticket",
    "Open the link that came with your ticket.",
  ],
  "ticket-invalid": ticket("Your ticket isn’t for this broadcast"),
  "ticket-expired": ticket("Your ticket has expired"),
  "ticket-shared": ticket("Your ticket is in use in too many places"),
  "ticket-too-long": ticket("Your ticket can’t be used"),
  "version-too-old": [
    "stopped",
    "Upgrade",
    "This player is too old for this broadcast",
    "Reload the page. If that doesn’t help, ask the site to upgrade its player.",
  ],
  "version-too-new": [
    "stopped",
    "Upgrade",
    "This broadcast is too old for this player",
    "Ask the broadcaster to upgrade.",
  ],
  "bad-link": ["stopped", "Error", "This link doesn’t work", ASK],
  "no-webrtc": [
    "stopped",
    "No route",
    "This browser has no WebRTC",
    "Few can watch without it. Turn it on, try another browser, or keep this page open to wait for a place.",
  ],
  "no-video": [
    "stopped",
    "Error",
    "This browser can’t play this video",
    "Update it, or try another browser.",
  ],
  "no-key": [
    "stopped",
    "Error",
    "This video is protected",
    "This browser couldn’t get a licence for it. Sign in again, or try another browser.",
  ],
  "site-policy": ["stopped", "Error", "This site’s settings block the player", ""],
  "no-core": [
    "stopped",
    "Error",
    "The player didn’t load",
    "It needs a newer browser, with WebAssembly turned on.",
  ],
};

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}.`;

/** `detail` is the seconds to wait in a queue, or what is wrong with a link or a site. */
export function describeState(state, detail) {
  const [mood, badge, usualHeading, explanation] = STATES[state];
  const heading = detail === NOT_OVER ? "The broadcast is interrupted" : usualHeading;
  const wait =
    detail < 90 ? `${Math.ceil(detail / 5) * 5} seconds` : `${Math.round(detail / 60)} minutes`;
  const particular =
    state === "queued" ? `The picture should start in about ${wait}.` : sentence(`${detail}`);
  return { mood, badge, heading, explanation: detail ? particular : explanation };
}

export function describeSharing({ limit, spared }, { parents, children: viewers, uploadRate }) {
  if (spared) return "Not uploading, to save your data";
  if (limit === 0) return "Not uploading";
  // With no link to anyone, as on a network that blocks UDP, it may never upload.
  if (parents + viewers === 0) return "Not uploading at the moment";
  if (viewers === 0) return "You’ll pass the video on to other viewers";
  const whom = `${viewers} ${viewers === 1 ? "viewer" : "viewers"}`;
  // Links carry a few kbit/s even when there is no video to send.
  if (uploadRate <= 50_000) return `Ready to upload to ${whom}`;
  return `Uploading ${(uploadRate / 1e6).toFixed(1)} Mbit/s to ${whom}`;
}

/** A language's name in that language, so that those who want it can find it. */
export function nameLanguage(code) {
  try {
    const name = new Intl.DisplayNames([code], { type: "language" }).of(code);
    return name[0].toLocaleUpperCase(code) + name.slice(1);
  } catch {
    return code;
  }
}

/** `languages` has a code of ISO 639-2 for each sound track. Tracks that it does not tell apart are numbered. */
export function describeAudioTracks(languages) {
  return languages.map((code, id) => {
    const language = code === "und" ? "" : Intl.getCanonicalLocales(code)[0];
    const name = language ? nameLanguage(language) : "Sound";
    const isShared = languages.indexOf(code) !== languages.lastIndexOf(code);
    return { id, language, label: isShared ? `${name} ${id + 1}` : name };
  });
}
