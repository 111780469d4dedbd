import assert from "node:assert/strict";
import { test } from "node:test";
import { Clock } from "../src/clock.js";
import { IngestTimes } from "../src/ingest-times.js";
import { ScreenTimes } from "../src/screen-times.js";

test("the last picture before an outage does not grow young when video comes again", () => {
  const times = new IngestTimes();
  times.append(100, 19.5);
  times.append(100.5, 20);
  assert.equal(times.at(19), 99.5);

  times.append(110, 20.5);
  times.append(110.5, 21);
  assert.equal(times.at(20), 100.5);
  assert.equal(times.at(20.001), 100.5);
  assert.equal(times.at(20.5), 110);
});

/** A video element that keeps its `seekListener` and its `frameListener`, and the times of its screen. */
function screen() {
  globalThis.IntersectionObserver = class {
    observe() {}
  };
  const video = { readyState: 4, HAVE_NOTHING: 0, HAVE_CURRENT_DATA: 2, buffered: [] };
  video.ownerDocument = {};
  video.addEventListener = (_, listener) => (video.seekListener = listener);
  video.requestVideoFrameCallback = (listener) => (video.frameListener = listener);
  return { video, times: new ScreenTimes(video, () => {}, new AbortController().signal) };
}

test("nor does it grow young during a seek past the outage, since it is still on the screen", () => {
  const { video, times } = screen();
  const shown = (currentTime, seeking) => {
    Object.assign(video, { currentTime, seeking });
    return times.read().shown;
  };
  times.append(100.5, { lastFrame: 20 });
  times.append(110, { lastFrame: 20.5 });
  assert.deepEqual([shown(20, false), shown(20.5, true), shown(20.5, false)], [100.5, 100.5, 110]);
});

test("a slide does not grow young by a seek into it, though Firefox then gives it the seek's time", () => {
  const { video, times } = screen();
  const painted = (mediaTime) => {
    video.frameListener(0, { mediaTime });
    return times.read().painted;
  };
  for (const lastFrame of [20, 23, 23.5]) times.append(80 + lastFrame, { lastFrame });
  video.currentTime = 22.5;
  video.seekListener?.();
  assert.deepEqual([22.5, 23, 23.25].map(painted), [100, 103, 103.25]);
});

test("in picture-in-picture, a frame that is out of the page's sight does not grow young as the playhead leaves it", () => {
  const { video, times } = screen();
  for (const lastFrame of [20, 23]) times.append(80 + lastFrame, { lastFrame });
  video.currentTime = 22.5;
  assert.deepEqual([times.read(false).shown, times.read(true).shown], [102.5, 100]);
});

test("a short skip does not make the picture before it seem newer", () => {
  const times = new IngestTimes();
  times.append(100, 20);
  times.append(100.9, 20.5);
  assert.equal(times.at(20), 100);
  assert.equal(times.at(20.5), 100.9);
});

test("generations that bring no picture do not make the last one seem newer", () => {
  const times = new IngestTimes();
  times.append(99, undefined);
  assert.equal(times.at(0), 99);
  for (let time = 100; time < 130; time++) times.append(time, 20);
  assert.deepEqual([times.at(20), times.at(25)], [100, 100]);
});

test("a timeline that the browser has shifted by an edit list does not make frames seem newer", () => {
  const times = new IngestTimes();
  times.append(100, 1.2);
  times.append(102, 3.2);
  times.align(1, 3601);
  // The buffer's start moves on as it is trimmed.
  times.align(1, 3602);
  assert(Math.abs(times.at(3601.2) - 100) < 0.001);
});

test("the clock counts a sleep, also for a message that was sent before it", (t) => {
  let [page, wall] = [1000, 5_000_000];
  t.mock.method(performance, "now", () => page);
  t.mock.method(Date, "now", () => wall);
  const clock = new Clock();
  assert.equal(clock.now(), 1);
  [page, wall] = [2000, wall + 31_000];
  assert.deepEqual([clock.at(1500), clock.now()], [1.5, 32]);
  // The wall clock is set back, which is no reason for video to grow young.
  [page, wall] = [3000, wall - 60_000];
  assert.deepEqual([clock.at(2500), clock.now()], [32.5, 33]);
});
