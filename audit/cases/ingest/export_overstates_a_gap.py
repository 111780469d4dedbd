"""A joined export measures a gap by when video arrived, so after a backlog it names video as lost that it has (P132).

The encoder's link is cut from 12 to 36 s. The guide's ffmpeg command then sends most of that time at once, to both
origins. In the control both origins are killed for that time instead, so that there is no backlog.
The gap that `export` names must be within 1 s of the true one.
"""

import re
import subprocess as sp

from _camera import FPS, KEY, RETRY, Verdict, begin, clip, exported, pair, sandbox, together

box = begin()
match = clip(box, "match.flv", 55)


def run(name):
    a, b = pair(box, name, "rtmp")
    urls = "|".join(f"[f=flv:rw_timeout=3000000]rtmp://127.0.0.1:{it.input_port}/live/{KEY}" for it in (a, b))
    a.encode("encoder", match, f"-f tee -use_fifo 1 -fifo_options {RETRY} {urls}")
    a.roll(), a.until(12)
    if name == "control":
        box.stop(a.origin, b.origin), a.until(36), a.start(), b.start()
    else:
        rule = f"type filter hook input priority 0; tcp dport {{ {a.input_port}, {b.input_port} }} drop;"
        sp.run(["/usr/sbin/nft", f"table ip cut {{ chain in {{ {rule} }}; }}"], check=True)
        a.until(36), sp.run(["/usr/sbin/nft", "delete table ip cut"], check=True)
    a.until(50), box.stop(a.origin, b.origin)
    found, said = exported(a, "all.mp4", b.name)
    numbers = set(Verdict(found).numbers)
    true = (max(numbers) + 1 - min(numbers) - len(numbers)) / FPS
    print(f"{name}: the export lacks {true:.1f} s, and says: {said or 'nothing'}")
    if max(numbers) < 45 * FPS:
        sandbox.failed("the encoder did not come back")
    return abs(true - sum(map(float, re.findall(r"([\d.]+) s was not recorded", said))))


control, fault = together((run, "control"), (run, "cut"))
if control > 1:
    sandbox.failed(f"the control is {control:.1f} s out")
sandbox.verdict(fault > 1, f"the gap that it names is {fault:.1f} s out")
