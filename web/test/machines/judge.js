// `served` and `join_s` as docs/contributor/scenarios.md defines them, from the frames that viewers played.
//
// Times are the plan's, so a machine that starts a viewer late, or dies unplanned, is not excused.

import { FRAMES_PER_S } from "../rig/clip.js";
import { timeOf } from "./record.js";

const STEADY_FRAMES = 2 * FRAMES_PER_S;
/** A viewer that is stopped sooner than this, without a picture, says nothing about joining. */
const FAIR_CHANCE_MS = 10_000;

const frameFrom = (ms) => Math.max(0, Math.ceil((ms * FRAMES_PER_S) / 1000));
const overlap = (run, from, until) =>
  Math.max(0, Math.min(run.until, until) - Math.max(run.from, from));
const lengthOf = (run) => timeOf(run.until - run.from);
export const sum = (items, of) => items.reduce((total, it) => total + of(it), 0);

/** A host's viewers in turn, each as the intervals in which it was connected. */
function visitsOf({ changes }, duration) {
  const visits = [];
  let faults = 0;
  for (const [at, change] of changes) {
    if (change === "start") visits.push([]);
    const isBack = ["resume", "restore"].includes(change);
    faults = change === "start" ? 0 : faults + (isBack ? -1 : 1);
    const last = visits.at(-1).at(-1);
    if (faults === 0) visits.at(-1).push({ start: at, end: duration });
    else last.end = Math.min(last.end, at);
  }
  return visits;
}

/** The frames that were wanted in one interval, and how many were not played: at its start, and later. */
function judgeInterval({ start, end }, runs, { duration, maxDelay, keyframeEvery }) {
  const first = frameFrom(Math.ceil(start / keyframeEvery) * keyframeEvery);
  const horizon = frameFrom(duration - maxDelay);
  const due = Math.max(first, Math.min(horizon, frameFrom(end - maxDelay + 1)));
  const wanted = due - first + sum(runs, (run) => overlap(run, due, horizon));
  const watchable = sum(runs, (run) => overlap(run, first, horizon));
  const firstPlayed = runs.find((run) => run.until > first)?.from ?? due;
  const waited = overlap({ from: first, until: firstPlayed }, first, due);
  return { wanted, waited, missed: wanted - watchable - waited };
}

/** When the first of `frames` unbroken frames was played. */
function firstStreak(runs, frames) {
  let streak;
  for (const run of runs) {
    streak = run.from === streak?.until ? { ...streak, until: run.until } : run;
    if (streak.until - streak.from >= frames) return streak.at;
  }
}

/** A frame that is played twice counts once. */
function withoutRepeats(runs) {
  let next = 0;
  return runs.flatMap((run) => {
    const from = Math.max(run.from, next);
    next = Math.max(next, run.until);
    return from < run.until ? [{ ...run, from }] : [];
  });
}

/** Each viewer of a host, given the host's `played` and `loaded` lines in order. */
export function judgeHost(host, lines, plan) {
  return visitsOf(host, plan.duration).map((intervals, nth) => {
    const within = (kind, { start, end }) =>
      lines.filter((line) => line.kind === kind && line.at >= start && line.at < end);
    const played = intervals.map((interval) => withoutRepeats(within("played", interval)));
    const judged = intervals.map((interval, nth) => judgeInterval(interval, played[nth], plan));
    const { start, end } = intervals[0];
    const waitUntil = (at) =>
      at === undefined
        ? end - start >= FAIR_CHANCE_MS
          ? Infinity
          : undefined
        : (at - start) / 1000;
    const watchedIn = ({ end }, nth) => end - (played[nth][0]?.at ?? end);
    const beforeFirstPlay = (_, nth) => played.slice(0, nth).flat().length === 0;
    const beforePlay = sum(judged.filter(beforeFirstPlay), (it) => it.waited);
    return {
      host,
      asked: start,
      isReturning: nth > 0,
      wanted: sum(judged, (it) => it.wanted),
      beforePlay,
      afterReturn: sum(judged, (it) => it.waited) - beforePlay,
      midStream: sum(judged, (it) => it.missed),
      loaded: host.role === "tab" ? waitUntil(within("loaded", intervals[0])[0]?.at) : undefined,
      firstPicture: waitUntil(firstStreak(played[0], 1)),
      join: waitUntil(firstStreak(played[0], STEADY_FRAMES)),
      watched: sum(intervals.map(watchedIn), (ms) => ms),
      stalled: sum(intervals.map(watchedIn), (ms) => ms) - sum(played.flat(), lengthOf),
      ages: played.flat().map(({ age }) => age / 1000),
    };
  });
}

/** As in the lab's reports, where `null` is infinite. */
export function percentiles(values) {
  const sorted = Float64Array.from(values.filter((it) => it !== undefined)).sort();
  const at = (share) => sorted[Math.max(0, Math.ceil(share * sorted.length) - 1)];
  return { p50: at(0.5), p90: at(0.9), p99: at(0.99), max: at(1) };
}

export function summarise(viewers) {
  const wanted = sum(viewers, (it) => it.wanted);
  const share = (key) => sum(viewers, (it) => it[key]) / wanted;
  const waits = (key, some = viewers) => percentiles(some.map((it) => it[key]));
  return {
    asked: viewers.length,
    served: 1 - share("beforePlay") - share("afterReturn") - share("midStream"),
    unserved: {
      before_first_play: share("beforePlay"),
      after_return: share("afterReturn"),
      mid_stream: share("midStream"),
    },
    join_s: waits("join"),
    first_picture_s: waits("firstPicture"),
    first_picture_returning_s: waits(
      "firstPicture",
      viewers.filter((it) => it.isReturning),
    ),
    page_load_s: waits("loaded"),
    stalled: sum(viewers, (it) => it.stalled) / sum(viewers, (it) => it.watched),
    delay_s: percentiles(viewers.flatMap((it) => it.ages)),
  };
}
