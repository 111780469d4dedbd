// The dashboard's first row, and a row for each match of a server that has many.

import { bits, count, gigabytes, percent, rate } from "./panels.js";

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
    { title: "Watching", figure: count(it.viewers), aside: `by an estimate; ${count(it.queued_viewers)} waiting` },
    { title: "Delivered on time", figure: knownPercent(it.on_time_ratio), aside: "99% is promised" },
    usage("Cap in use", it.egress_bytes_per_second, it.cap_bytes_per_second),
    ...(budget ? [usage("Edge’s budget in use, estimated", it.edge_bytes_per_second, budget)] : []),
    savings(it),
  ];
}

/** @param {Reading} it */
const savings = (it) => ({
  title: "Money saved",
  figure: money(it.saved_money),
  aside: `on ${gigabytes(it.saved_bytes)}, by an estimate`,
});

/**
 * The peak takes a count only once that has lasted.
 * @param {Reading} match
 */
const mostAtOnce = ({ summary, viewers }) =>
  count(Math.max(summary.peak_viewers, summary.began ? viewers : 0));

/**
 * The first row of a match that is not running.
 * @param {Reading} match
 */
export function totalsOf(match) {
  const { summary, viewers, egress_bytes_per_second: egress } = match;
  return [
    { title: "Watching", figure: count(viewers), aside: `sending ${rate(bits(egress))}` },
    { title: "Most at once", figure: mostAtOnce(match), aside: "by an estimate" },
    { title: "Hours watched", figure: summary.viewer_hours.toFixed(1), aside: "by an estimate" },
    { title: "Delivered on time", figure: knownPercent(summary.on_time), aside: "in all" },
    savings(summary),
  ];
}

/** @param {Reading | null} match */
export const stateOf = (match) =>
  match ? (STATES.get(match.state) ?? match.state) : "There is no such match";

/** @param {Reading} match */
const titleOf = ({ name, title }) =>
  Object.assign(document.createElement("a"), { href: `?stream=${name}`, textContent: title });

/** @type {Record<string, (match: Reading) => string | Node>} */
export const matchColumns = {
  Match: titleOf,
  State: stateOf,
  Watching: (it) => count(it.viewers),
  Waiting: (it) => count(it.reading?.queued_viewers ?? 0),
  "On time": (it) => knownPercent(it.reading?.on_time_ratio ?? it.summary.on_time),
  Frozen: (it) => knownPercent(it.reading?.frozen_ratio),
  Sending: (it) => rate(bits(it.egress_bytes_per_second)),
  Encoders: (it) => count(it.reading?.encoders ?? 0),
  "Most at once": mostAtOnce,
  "Hours watched": (it) => it.summary.viewer_hours.toFixed(1),
  "Saved, estimated": (it) => money(it.summary.saved_money),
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
