"""A lone origin behind `swarmcast send` is killed, and comes back with its clock a minute behind, or an hour ahead.
A clip by a date from before the kill must have that moment, or be refused (P431). The whole export lacks nothing,
so it must name no loss (P132). Control: the clock stays right."""

import subprocess as sp
import time

from _hls_input import together
from _playout import Playout
from _recording import BOX, FPS, KEY, PORTS, Clock, Origin, export, failed, runs, verdict, wrong_clock

SECONDS, MOMENT = 24, 3.5
playout, steps, began = Playout(SECONDS), {"control": 0, "behind": -60, "ahead": 3600}, {}


def record(tag: str, step: int) -> None:
    address = f"rtmp://127.0.0.1:{next(PORTS)}"
    origin = Origin(tag, "--input", address, "--input-key", KEY)
    argv = [BOX.program, "send", "--input", "-", "--to", f"{address}/live/{KEY}"]
    send, clock = BOX.spawn(f"{tag}-send", argv, stdin=sp.PIPE, bufsize=0), Clock()
    began[tag] = clock.began
    clock.at(11, lambda: (origin.kill(), clock.until(13), origin.start(**wrong_clock(step))))
    for nth, frame in enumerate(playout.play(range(SECONDS * FPS))):
        clock.until(nth / FPS), send.stdin.write(frame)
    send.stdin.close(), send.wait(40), time.sleep(1), origin.kill()


together(record, *steps.items())
flaws = {}
for tag in steps:
    said = export(f"{tag}.mp4", tag)[1]
    if playout.film.pictures(f"{tag}.mp4") != list(range(SECONDS * FPS)):
        failed(f"the export of {tag} is not whole: {said}")
    date = time.strftime("%FT%TZ", time.gmtime(began[tag] + MOMENT - 1))
    status = export(f"{tag}-clip.mp4", tag, "--from", date, "--for", "3s")[0]
    clip = [] if status else playout.film.pictures(f"{tag}-clip.mp4")
    print(f"{tag}: the clip exits with {status}, and has {runs(clip)}. The whole export says: {said}")
    is_elsewhere = int(MOMENT * FPS) not in clip and (not status or tag == "control")
    flaws[tag] = ["a clip of another moment"] * is_elsewhere + ["a false loss"] * ("not recorded" in said)
if flaws.pop("control"):
    failed("the control is wrong")
verdict(any(flaws.values()), f"after the clock's step: {flaws}")
