// What each panel shows of a reading. The names are those of /metrics, without the prefix.

const digits = (value, most) => value.toLocaleString("en", { maximumSignificantDigits: most });
export const count = (value) => Math.round(value).toLocaleString("en");
export const percent = (share) => `${+(share * 100).toFixed(2)}%`;
const seconds = (value) => `${value.toFixed(1)} s`;
export const gigabytes = (bytes) => `${digits(bytes / 1e9, 3)} GB`;
const money = (value) => value.toFixed(2);
export const bits = (bytesPerSecond) => bytesPerSecond * 8;

export function rate(bitsPerSecond) {
  const size = Math.abs(bitsPerSecond);
  if (size >= 1e9) return `${digits(bitsPerSecond / 1e9, 3)} Gbit/s`;
  if (size >= 1e6 || size === 0) return `${digits(bitsPerSecond / 1e6, 3)} Mbit/s`;
  return `${digits(bitsPerSecond / 1e3, 3)} kbit/s`;
}

const spare = (it) => bits(it.supply_bytes_per_second - it.demand_bytes_per_second);
const spareWord = (it) =>
  spare(it) < 0
    ? "short"
    : it.demand_bytes_per_second > it.queue_at_bytes_per_second
      ? "in reserve"
      : "spare";
const several = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

export const renditionColumns = {
  Number: (_, id) => id,
  Rate: (it) => rate(bits(it.input_bytes_per_second)),
  Declared: (it) => (it.declared_bytes_per_second ? rate(bits(it.declared_bytes_per_second)) : "–"),
  Watching: (it) => count(it.viewers),
  Waiting: (it) => count(it.queued_viewers),
  "Upload needed": (it) => rate(bits(it.demand_bytes_per_second)),
  Available: (it) => rate(bits(it.supply_bytes_per_second)),
};

const known = (format, value) => (value === null ? "–" : format(value));
const pair = (median, tail) => `${known(seconds, median)} / ${known(seconds, tail)}`;

const GROUPS = {
  client: { browser: "In a browser", native: "Native" },
  nat: { open: "Open, or not yet known", cone: "Cone NAT", symmetric: "Symmetric NAT", blocked: "No UDP" },
  path: {
    peers: "From peers",
    relay: "From a relay",
    origin: "From the origin",
    edge: "From the edge",
  },
};

export const groupColumns = {
  Who: (it) => GROUPS[it.by]?.[it.value] ?? `Rendition ${it.value}`,
  Sampled: (it) => count(it.sampled_viewers),
  Playing: (it) => known(percent, it.playing_ratio),
  Frozen: (it) => known(percent, it.frozen_ratio),
  "Failed starts": (it) => known(percent, it.failed_start_ratio),
  "First picture, median / 95%": (it) =>
    pair(it.first_picture_median_seconds, it.first_picture_p95_seconds),
  "Age, median / 95%": (it) => pair(it.picture_age_median_seconds, it.picture_age_p95_seconds),
  "NAT changes ports": (it) => known(percent, it.changed_ports_ratio),
};

const REASONS = {
  connecting: "Still connecting",
  no_data: "Frozen: no video arrives",
  player_stalled: "Video arrives, but is not shown",
  needs_tap: "The browser wants a tap",
  paused: "Paused, or watching earlier video",
  undecodable: "The player cannot decode it",
  queued: "In the queue",
  no_path: "No path through their NAT",
  slow_line: "Their line is too slow",
  ticket: "Ticket refused",
};

export const reasonColumns = {
  Reason: (it) => REASONS[it.state] ?? "Something else",
  Sampled: (it) => count(it.count),
  Share: (it) => percent(it.share),
};

// The first line of a panel is filled, and gives the headline unless the panel has its own.
// An axis reaches at least to `least`, and starts at zero unless it hangs from a `ceiling`.
export const panels = [
  {
    id: "frozen",
    title: "Frozen pictures",
    format: percent,
    least: 0.04,
    aside: (it) => `of the time, in a sample of ${count(it.sampled_viewers)}`,
    lines: [
      { name: "Frozen", colour: "red", read: (it) => it.frozen_ratio },
      {
        name: "Not playing, for any reason",
        colour: "amber",
        read: (it) => (it.playing_ratio === null ? null : 1 - it.playing_ratio),
      },
    ],
  },
  {
    id: "first-picture",
    title: "First picture",
    format: seconds,
    least: 4,
    aside: (it) => `to start; ${known(percent, it.failed_start_ratio)} of starts fail`,
    lines: [
      { name: "Median", colour: "blue", read: (it) => it.first_picture_median_seconds },
      { name: "Slowest 5%", colour: "violet", read: (it) => it.first_picture_p95_seconds },
    ],
  },
  {
    id: "picture-age",
    title: "Age of the picture",
    format: seconds,
    least: 8,
    aside: () => "behind the origin",
    lines: [
      { name: "Median", colour: "blue", read: (it) => it.picture_age_median_seconds },
      { name: "Oldest 5%", colour: "violet", read: (it) => it.picture_age_p95_seconds },
      { name: "Limit", colour: "grey", limit: true, read: (it) => it.max_delay_seconds },
    ],
  },
  {
    id: "audience",
    title: "Audience",
    format: count,
    least: 4,
    aside: (it) =>
      `watching, ${count(it.queued_viewers)} waiting; ` +
      (it.hls_players ? `${count(it.hls_players)} by HLS; ` : "") +
      `${it.softens_when_full ? "softens" : "queues"} when full`,
    lines: [
      { name: "Watching", colour: "blue", read: (it) => it.viewers },
      { name: "In the queue", colour: "amber", read: (it) => it.queued_viewers },
      { name: "Using HTTP", colour: "violet", read: (it) => it.http_viewers ?? it.edge_viewers ?? 0 },
    ],
  },
  {
    id: "on-time",
    title: "Delivered on time",
    format: percent,
    least: 0.02,
    ceiling: 1,
    aside: () => "of what was due",
    lines: [
      { name: "On time", colour: "green", read: (it) => it.on_time_ratio },
      { name: "Promised", colour: "grey", limit: true, read: () => 0.99 },
    ],
  },
  {
    id: "delay",
    title: "Delivery delay",
    format: seconds,
    least: 8,
    aside: () => "behind the origin",
    lines: [
      { name: "Median", colour: "blue", read: (it) => it.delay_median_seconds },
      { name: "Slowest 1%", colour: "violet", read: (it) => it.delay_p99_seconds },
      { name: "Limit", colour: "grey", limit: true, read: (it) => it.max_delay_seconds },
    ],
  },
  {
    id: "supply",
    title: "The swarm’s upload",
    format: rate,
    least: 4e6,
    headline: (it) => rate(Math.abs(spare(it))),
    aside: (it) => spareWord(it) + (it.relays ? `, with ${several(it.relays, "relay")}` : ""),
    lines: [
      { name: "Needed", colour: "blue", read: (it) => bits(it.demand_bytes_per_second) },
      { name: "Available", colour: "green", read: (it) => bits(it.supply_bytes_per_second) },
      {
        name: "Queue starts",
        colour: "amber",
        limit: true,
        read: (it) => bits(it.queue_at_bytes_per_second),
      },
    ],
  },
  {
    id: "egress",
    title: "Origin’s egress",
    format: rate,
    least: 4e5,
    aside: (it) => `to ${several(it.children, "neighbour")}`,
    lines: [
      { name: "Sent", colour: "blue", read: (it) => bits(it.egress_bytes_per_second) },
      { name: "Cap", colour: "grey", limit: true, read: (it) => bits(it.cap_bytes_per_second) },
    ],
  },
  {
    id: "offload",
    title: "Offload",
    format: percent,
    least: 1,
    aside: (it) => (it.offload_ratio === null ? "no live video is being played" : "of what is played"),
    lines: [{ name: "Forwarded by the swarm", colour: "green", read: (it) => it.offload_ratio }],
  },
  {
    id: "edge",
    title: "Edge, estimated",
    format: rate,
    least: 4e6,
    isShown: (it) => "edge_bytes_per_second" in it,
    aside: (it) => `to ${several(it.edge_viewers, "viewer")}`,
    lines: [
      { name: "Drawn", colour: "blue", read: (it) => bits(it.edge_bytes_per_second) },
      { name: "No path", colour: "violet", read: (it) => bits(it.edge_no_path_bytes_per_second) },
      { name: "Starts", colour: "green", read: (it) => bits(it.edge_start_bytes_per_second) },
      { name: "Repairs", colour: "amber", read: (it) => bits(it.edge_repair_bytes_per_second) },
      {
        name: "Budget",
        colour: "grey",
        limit: true,
        read: (it) =>
          it.edge_budget_bytes_per_second ? bits(it.edge_budget_bytes_per_second) : null,
      },
    ],
  },
  {
    id: "sources",
    title: "Bytes by source",
    format: gigabytes,
    least: 1e8,
    headline: (it) => gigabytes(it.played_bytes_total),
    aside: (it) => `played in ${digits(it.bill_viewer_hours, 3)} viewer-hours`,
    lines: [
      { name: "Viewers", colour: "green", read: (it) => it.saved_bytes },
      { name: "Edge, estimated", colour: "blue", read: (it) => it.bill_edge_bytes },
      { name: "Origin", colour: "violet", read: (it) => it.bill_origin_bytes },
      { name: "Relays", colour: "amber", read: (it) => it.bill_relay_bytes },
    ],
  },
  {
    id: "bill",
    title: "The bill, estimated",
    format: money,
    least: 1,
    aside: (it) =>
      several(it.bill_edge_requests, "request") +
      (it.bill_peak_offload_ratio === null
        ? ""
        : `, ${percent(it.bill_peak_offload_ratio)} offload at the peak`),
    lines: [
      { name: "Cost", colour: "blue", read: (it) => it.bill_cost },
      { name: "With no swarm", colour: "grey", read: (it) => it.bill_cost_without_swarm },
    ],
  },
  {
    id: "input",
    title: "Input",
    format: rate,
    least: 4e5,
    aside: (it) =>
      (it.input_lag_seconds == null ? "" : `${seconds(it.input_lag_seconds)} late, `) +
      (it.input_faults_total
        ? `damaged in ${several(it.input_faults_total, "place")}`
        : "no damage"),
    lines: [
      { name: "From the encoder", colour: "violet", read: (it) => bits(it.input_bytes_per_second) },
      {
        name: "Declared",
        colour: "grey",
        limit: true,
        read: (it) => (it.declared_bytes_per_second ? bits(it.declared_bytes_per_second) : null),
      },
    ],
  },
];
