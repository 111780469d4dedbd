// Draws a panel's lines over time, in SVG.

const MARGIN = { top: 8, right: 2, bottom: 20 };
// About how wide a character of a label is.
const CHARACTER_PX = 6.6;
const GRID_LINES = 4;
// Readings further apart than this are not joined: the origin was down in between.
const GAP_MS = 4000;
const TIME_STEPS_S = [15, 30, 60, 120, 300, 600, 1800, 3600];

function element(name, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) node.setAttribute(key, value);
  node.textContent = text;
  return node;
}

function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return power * [1, 2, 5, 10].find((factor) => factor * power >= least * 0.999);
}

// The values at which to draw grid lines, lowest first.
function gridFor({ least, ceiling, lines }, readings) {
  const extent = (value) => (value === null ? 0 : ceiling ? ceiling - value : value);
  let most = least;
  for (const { read } of lines) for (const it of readings) most = Math.max(most, extent(read(it)));
  const step = roundStep(most / GRID_LINES);
  const steps = Math.ceil(most / step - 1e-6);
  const lowest = ceiling ? Math.max(0, ceiling - steps * step) : 0;
  return Array.from({ length: steps + 1 }, (_, index) => lowest + index * step);
}

// Unbroken runs of points.
function runsOf(read, readings, x, y) {
  const runs = [];
  let last = -Infinity;
  for (const it of readings.filter((it) => read(it) !== null)) {
    if (it.time_ms - last > GAP_MS) runs.push([]);
    runs.at(-1).push([x(it.time_ms).toFixed(1), y(read(it)).toFixed(1)]);
    last = it.time_ms;
  }
  return runs;
}

function timeLabels({ from, until }, x, width, height) {
  const step = 1000 * TIME_STEPS_S.find((it) => x(from + it * 1000) - x(from) > 60 || it === 3600);
  const style = { timeStyle: step < 60_000 ? "medium" : "short", hourCycle: "h23" };
  const labels = [];
  for (let time = Math.ceil(from / step) * step; time <= until; time += step) {
    if (x(time) < x(from) + 14 || x(time) > width - 26) continue;
    const place = { x: x(time), y: height - 4, "text-anchor": "middle" };
    labels.push(element("text", place, new Date(time).toLocaleTimeString([], style)));
  }
  return labels;
}

// `view` has the readings to show, the times at the two edges, and perhaps a reading to point at.
// Returns a function from a distance across the plot to a time.
export function plot(svg, panel, view) {
  const { width, height } = svg.getBoundingClientRect();
  const { readings, from, until, pointed } = view;
  const grid = gridFor(panel, readings);
  const labels = grid.map(panel.format);
  const left = 13 + CHARACTER_PX * Math.max(...labels.map((it) => it.length));
  const right = width - MARGIN.right;
  const floor = height - MARGIN.bottom;
  const x = (time) => left + ((right - left) * (time - from)) / (until - from);
  const y = (value) => floor - ((floor - MARGIN.top) * (value - grid[0])) / (grid.at(-1) - grid[0]);

  const rules = grid.map((it) => element("line", { x1: left, x2: right, y1: y(it), y2: y(it) }));
  const lines = panel.lines.flatMap(({ read, colour, limit }, index) =>
    runsOf(read, readings, x, y).flatMap((run) => {
      const d = `M${run.join("L")}`;
      const line = element("path", { d, class: `line ${colour} ${limit ? "limit" : ""}` });
      const outline = `${d}V${floor}H${run[0][0]}Z`;
      return index ? [line] : [element("path", { d: outline, class: `area ${colour}` }), line];
    }),
  );
  const values = grid.map((it, index) => {
    return element("text", { x: left - 7, y: y(it) + 4, "text-anchor": "end" }, labels[index]);
  });
  const cursor = [pointed].filter(Boolean).map(({ time_ms }) => {
    return element("line", { class: "cursor", x1: x(time_ms), x2: x(time_ms), y1: 0, y2: floor });
  });
  svg.replaceChildren(
    ...rules,
    ...lines,
    ...values,
    ...timeLabels(view, x, width, height),
    ...cursor,
  );
  return (place) => from + ((until - from) * (place - left)) / (right - left);
}
