"""U18. A frame that is up to 0.3 s late among prompt ones is dated by its arrival, so `watch` reports too little (P12).

Every other keyframe is held up for 0.25 s on its way to the origin. In the control none is. A generation's true delay
runs from when its first picture was due to when it left `watch`. The run's median error is taken for the rig's own.
"""

import bisect
import statistics

from _camera import AAC, FPS, H264, Show, begin, clip, sandbox, together
from _packets import PROMPT, SOUND, VIDEO, pid, send, timetable

box = begin()
table = timetable(clip(box, "match.ts", 30, f"{H264} -bf 0 {AAC} {PROMPT}", size="160x96"))
for n in reversed(range(len(table) - 1)):  # Tables go with the keyframe that follows them.
    if pid(table[n][1]) not in (VIDEO, SOUND):
        table[n] = table[n + 1][0], table[n][1]


def run(name, hold):
    show = Show(box, name, "-")
    viewer = show.watch()
    show.until(2)
    show.roll()
    send(show, [(max(due, due // 4 * 4 + hold * (due > 4)), packet) for due, packet in table])
    keyframes = [it for it in viewer.judge().pictures if it.number is not None and it.number % (2 * FPS) == 0]
    played, ends = [it for it in box.events(viewer.name) if it["event"] == "played"], [0]
    for it in played:
        ends.append(ends[-1] + it["bytes"])
    errors = [[], []]
    for it in keyframes[2:-1]:
        reported = played[bisect.bisect_right(ends, it.place) - 1]["delay_ms"] / 1000
        errors[it.number % (4 * FPS) == 0].append(it.age - reported)
    if min(map(len, errors)) < 4:
        sandbox.failed(f"{name} played too little")
    prompt, held = map(statistics.median, errors)
    print(f"{name}: the delay read {prompt:.3f} s low at prompt keyframes, and {held:.3f} s at the others")
    return held - prompt


control, trigger = together((run, "prompt", 0), (run, "held", 0.25))
if abs(control) > 0.08:
    sandbox.failed("the control's delays are off too")
sandbox.verdict(trigger > 0.12, f"frames that came 0.25 s late were reported {trigger:.2f} s too young")
