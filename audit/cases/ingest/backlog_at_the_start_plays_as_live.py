"""An origin is started, and its first encoder begins with a backlog of 24 s, as ffmpeg's fifo does after a power cut.

Nothing over 8 s old should be played, the present should follow soon, and all should be recorded. That goes for each
kind of input, with a ladder, and for an origin whose partner is down. In the control there is no backlog.
"""

import subprocess as sp

from _camera import FPS, PORTS, Show, Verdict, background, begin, clip, exported, sandbox, together

BACKLOG, END = 24, 42
box = begin()
match = clip(box, "match.ts", END + 4)


def run(name, source, backlog, speed, *flags):
    show = Show(box, name, source, *flags)
    viewer = show.watch()
    show.roll()
    show.until(2)
    show.began += 2 - backlog
    # -readrate cannot slow down at the present, so the clip is handed over on time.
    words = "ffmpeg -v warning -analyzeduration 100k -f mpegts -i - -c copy -flush_packets 1"
    target = "-f mpegts -" if source == "-" else show.target()
    output = {"stdout": show.origin.stdin} if source == "-" else {}
    encoder = box.spawn(f"{name}-encoder", f"{words} {target}".split(), stdin=sp.PIPE, bufsize=0, **output)

    def feed():
        for number, picture in enumerate(PICTURES[: END * FPS]):
            show.until(max(number / FPS, backlog + number / FPS / speed))
            encoder.stdin.write(picture)

    background(feed).join(END + 10)
    played, recorded = viewer.judge(), Verdict(exported(show, "all.ts")[0])
    caught_up = backlog * speed / (speed - 1)
    first = min((it.number / FPS + it.age for it in played.pictures if it.number is not None), default=END)
    print(f"{name}:\n  played {played}, from {first - caught_up:.1f} s after the backlog\n  recorded {recorded}")
    faults = {
        "old video was played": played.too_old or played.repeated,
        "the present was not played soon": first - caught_up > 8 or max(played.numbers) < (END - 6) * FPS,
        "the backlog was not recorded": set(range(2 * FPS, (END - 3) * FPS)) - set(recorded.numbers),
    }
    return [f"{name}: {what}" for what, is_so in faults.items() if is_so]


probe = f"ffprobe -v error -select_streams v -show_entries packet=pos -of default=nw=1:nk=1 {match}"
places = [0, *map(int, sp.check_output(probe.split()).split()[1:])]
with open(match, "rb") as file:
    PICTURES = [file.read(end - start) for start, end in zip(places, places[1:], strict=False)]

control, *found = together(
    (run, "control", "rtmp", 0, 10),
    (run, "rtmp", "rtmp", BACKLOG, 100),
    (run, "thin", "rtmp", BACKLOG, 4),
    (run, "srt", "srt", BACKLOG, 10),
    (run, "udp", "udp", BACKLOG, 10),
    (run, "pipe", "-", BACKLOG, 100),
    (run, "ladder", "rtmp", BACKLOG, 100, "--ladder", "180p:500kbit"),
    (run, "pair", "rtmp", BACKLOG, 100, "--standby", f"127.0.0.1:{next(PORTS)}"),
)
if control:
    sandbox.failed(control[0])
sandbox.verdict(any(found), f"faults: {sum(found, [])}")
