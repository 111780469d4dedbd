// Fetches the origin's readings each second, and keeps the page up to date.

import { headlines, matchColumns, stateOf, totalsOf, warningsOf } from "./overview.js";
import { groupColumns, panels, reasonColumns, renditionColumns } from "./panels.js";
import { plot } from "./plot.js";

const KEPT_MS = 3 * 3600 * 1000;
// The time axis starts this short, and grows to the span chosen.
const LEAST_SPAN_MS = 60_000;
const LOST_AFTER_MS = 5000;
// Of a server with many matches, the page shows all, or the one that its address names.
const stream = new URLSearchParams(location.search).get("stream");
const LOST = "The server is not answering. These are the last figures that it gave.";

const byId = (id) => document.getElementById(id);
let readings = [];
// That match's row, or null if the server has no such match.
let match;
let heard = performance.now();
// The time that the pointer is at, and how each panel turns a place into a time.
let pointer = null;
const timeAt = new Map();

// A token may come after the # of the address, which browsers never send.
const offered = new URLSearchParams(location.hash.slice(1)).get("token");
if (offered) {
  sessionStorage.token = offered;
  history.replaceState(null, "", location.pathname + location.search);
}

function currentView() {
  const until = readings.at(-1).time_ms;
  const chosen = document.querySelector("#spans :checked").value * 1000;
  const from = until - Math.min(chosen, Math.max(LEAST_SPAN_MS, until - readings[0].time_ms));
  const shown = readings.filter((it) => it.time_ms >= from);
  const pointed = pointer !== null && shown.find((it) => it.time_ms >= pointer);
  return { readings: shown, from, until, pointed };
}

function listItem(text, className = "") {
  const item = Object.assign(document.createElement("li"), { className });
  item.append(Object.assign(document.createElement("span"), { textContent: text }));
  return item;
}

function drawPanel(panel, view) {
  const section = byId(panel.id);
  section.hidden = panel.isShown?.(view.readings.at(-1)) === false;
  if (section.hidden) return;
  const reading = view.pointed || view.readings.at(-1);
  const text = ({ read }) => (read(reading) === null ? "–" : panel.format(read(reading)));
  section.querySelector("strong").textContent = panel.headline?.(reading) ?? text(panel.lines[0]);
  section.querySelector(".headline span").textContent = panel.aside(reading);
  const entry = (line) =>
    listItem(`${line.name} ${text(line)}`, `${line.colour} ${line.limit ? "limit" : ""}`);
  section.querySelector(".legend").replaceChildren(...panel.lines.map(entry));
  timeAt.set(panel.id, plot(section.querySelector("svg"), panel, view));
}

function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

function drawTable(id, columns, items = []) {
  const row = (tag, cells) => element("tr", ...cells.map((it) => element(tag, it)));
  const cells = (it, nth) => Object.values(columns).map((read) => read(it, nth));
  const rows = items.map((it, nth) => row("td", cells(it, nth)));
  const table = byId(id).querySelector("table");
  if (table.rows.length !== rows.length + 1)
    return table.replaceChildren(row("th", Object.keys(columns)), ...rows);
  // A link that is left alone keeps the focus, and is not replaced in the middle of a click.
  const fresh = rows.flatMap((it) => [...it.cells]);
  table.querySelectorAll("td").forEach((cell, nth) => {
    if (!cell.isEqualNode(fresh[nth])) cell.replaceWith(fresh[nth]);
  });
}

function drawOverview(latest) {
  const tile = ({ title, figure, aside }) =>
    element("div", element("dt", title), element("dd", figure), element("dd", aside));
  const tiles = latest && "viewers" in latest ? headlines(latest) : [];
  if (!latest && match && byId("unlock").hidden) tiles.push(...totalsOf(match));
  byId("headlines").replaceChildren(...tiles.map(tile));
  byId("matches").hidden = !latest?.streams;
  drawTable("matches", matchColumns, latest?.streams);
}

function reasons({ screens }) {
  return Object.entries(screens?.states ?? {})
    .filter(([state]) => state !== "playing")
    .map(([state, count]) => ({ state, count, share: screens.shares[state] }))
    .sort((a, b) => b.share - a.share);
}

function draw() {
  const locked = !byId("unlock").hidden;
  const lost = !locked && performance.now() - heard > LOST_AFTER_MS;
  // Only a match that is running has readings of the present.
  const isIdle = match !== undefined && !match?.reading;
  const latest = locked || isIdle ? undefined : readings.at(-1);
  if (match) document.querySelector("h1").textContent = match.title;
  byId("state").textContent = lost
    ? "no answer"
    : locked
      ? "locked"
      : isIdle
        ? stateOf(match)
        : (latest?.state ?? "connecting");
  byId("state").className = lost ? "lost" : latest?.ready ? "ready" : "";
  const warnings = lost ? [LOST] : latest ? warningsOf(latest) : [];
  // Left alone when it has not changed, so that a screen reader does not say it again.
  if (byId("warnings").textContent !== warnings.join("")) {
    byId("warnings").replaceChildren(...warnings.map((text) => listItem(text)));
  }
  document.title = `${warnings.length ? "⚠ " : ""}Swarmcast`;
  drawOverview(latest);
  // The plots of a match that has stopped stay, as the record of how it went.
  const plotted = latest ?? (match && !locked ? readings.at(-1) : undefined);
  byId("panels").hidden = byId("spans").hidden = !plotted || "streams" in plotted;
  byId("past").hidden = !plotted || Boolean(latest);
  if (plotted) byId("past").querySelector("time").textContent = new Date(plotted.time_ms).toLocaleTimeString();
  byId("reasons").hidden = byId("groups").hidden = !latest;
  for (const id of ["panels", "headlines", "matches"]) byId(id).classList.toggle("stale", lost);
  drawTable("reasons", reasonColumns, latest && reasons(latest));
  drawTable("groups", groupColumns, latest?.screens?.groups);
  byId("renditions").hidden = !latest?.renditions;
  drawTable("renditions", renditionColumns, latest?.renditions);
  if (!byId("panels").hidden) {
    const view = currentView();
    panels.forEach((panel) => drawPanel(panel, view));
  }
}

async function ask(path) {
  const { token } = sessionStorage;
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    // The first fetch may bring hours of readings.
    signal: AbortSignal.timeout(readings.length ? LOST_AFTER_MS : 60_000),
  });
  byId("unlock").hidden = response.status !== 401;
  byId("refusal").hidden = !token;
  return response;
}

async function fetchMatch() {
  const response = await ask(`streams/${encodeURIComponent(stream)}`);
  if (!response.ok) return;
  match = await response.json();
  if (!match?.reading) heard = performance.now();
}

async function fetchReadings() {
  const query = { after_ms: readings.at(-1)?.time_ms ?? 0, ...(stream && { stream }) };
  const response = await ask(`readings?${new URLSearchParams(query)}`);
  const fresh = response.ok ? await response.json() : [];
  if (fresh.length || response.status === 401) heard = performance.now();
  if (fresh.length) {
    delete readings.at(-1)?.screens;
    delete readings.at(-1)?.streams;
    readings = readings.concat(fresh).filter((it) => it.time_ms > fresh.at(-1).time_ms - KEPT_MS);
  }
}

async function poll() {
  // A failure shows as silence, and the next try may find the origin restarted.
  await Promise.allSettled([fetchReadings(), stream && fetchMatch()]);
  setTimeout(poll, 1000);
  draw();
}

for (const { id, title } of panels) {
  const section = byId("panel").content.firstElementChild.cloneNode(true);
  const svg = section.querySelector("svg");
  section.id = id;
  section.querySelector("h2").textContent = title;
  svg.ariaLabel = `${title} over time`;
  svg.onpointermove = svg.onpointerleave = ({ type, clientX }) => {
    const place = clientX - svg.getBoundingClientRect().left;
    pointer = type === "pointermove" ? timeAt.get(id)(place) : null;
    draw();
  };
  byId("panels").append(section);
}
byId("picture-age").after(byId("reasons"), byId("groups"));
byId("unlock").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value;
};
byId("all-matches").hidden = !stream;
if (stream) document.querySelector("h1").textContent = stream;
byId("spans").onchange = window.onresize = draw;
draw();
poll();
