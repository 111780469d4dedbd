// The dashboard's first row, and a row for each match of a server that has many.

import { bits, count, percent, rate } from "./panels.js";

/** @typedef {Record<string, any>} Reading */

const STATES = new Map([
  ["not-begun", "Not begun"],
  ["live", "Live"],
  ["interrupted", "Interrupted"],
  ["over", "Over"],
]);

/** @param {number} amount */
const money = (amount) =>
  amount.toLocaleString("en", { minimumFractionDigits: 2, maximumFractionDigits: 2 });

/** @param {number | null | undefined} share */
const knownPercent = (share) => (typeof share === "number" ? percent(share) : "–");

/**
 * @param {string} title
 * @param {number} used
 * @param {number} limit
 */
const usage = (title, used, limit) => ({
  title,
  figure: `${Math.round((100 * used) / limit)}%`,
  aside: `of ${rate(bits(limit))}`,
});

/** @param {Reading} it */
export function headlines(it) {
  const budget = it.edge_budget_bytes_per_second;
  return [
    { title: "Watching", figure: count(it.viewers), aside: `${count(it.queued_viewers)} waiting` },
    { title: "Delivered on time", figure: knownPercent(it.on_time_ratio), aside: "99% is promised" },
    usage("Cap in use", it.egress_bytes_per_second, it.cap_bytes_per_second),
    ...(budget ? [usage("Edge’s budget in use", it.edge_bytes_per_second, budget)] : []),
    {
      title: "Money saved",
      figure: money(it.saved_money),
      aside: `on ${(it.saved_bytes / 1e9).toFixed(1)} GB`,
    },
  ];
}

/**
 * One that is running leads to its own figures.
 * @param {Reading} match
 */
function titleOf({ name, title, reading }) {
  if (!reading) return title;
  return Object.assign(document.createElement("a"), {
    href: `?stream=${name}`,
    textContent: title,
  });
}

/** @type {Record<string, (match: Reading) => string | Node>} */
export const matchColumns = {
  Match: titleOf,
  State: (it) => STATES.get(it.state) ?? it.state,
  Watching: (it) => count(it.reading?.viewers ?? 0),
  Waiting: (it) => count(it.reading?.queued_viewers ?? 0),
  "On time": (it) => knownPercent(it.reading?.on_time_ratio ?? it.summary.on_time),
  Frozen: (it) => knownPercent(it.reading?.frozen_ratio),
  Sending: (it) => rate(bits(it.reading?.egress_bytes_per_second ?? 0)),
  Encoders: (it) => count(it.reading?.encoders ?? 0),
  "Most at once": (it) => count(it.summary.peak_viewers),
  "Hours watched": (it) => it.summary.viewer_hours.toFixed(1),
  Saved: (it) => money(it.summary.saved_money),
};

/**
 * The server's warnings, and then each match's.
 * @param {Reading} reading
 * @returns {string[]}
 */
export function warningsOf({ warnings, streams = [] }) {
  const ofMatch = (/** @type {Reading} */ { title, reading }) =>
    reading ? warningsOf(reading).map((text) => `${title}: ${text}`) : [];
  return [...warnings.map((/** @type {Reading} */ it) => it.text), ...streams.flatMap(ofMatch)];
}
