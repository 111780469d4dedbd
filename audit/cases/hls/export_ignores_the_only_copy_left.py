"""After a match, the standby gets an empty disk and copies the whole replay. Then the first server is lost for good.
The standby plays the replay, but `export` and `verify` of the folder that the API calls its `recording` fail (P465).
Control: the standby keeps its disk.
"""

import os
import shutil
import time
from pathlib import Path

from _hls import BOX, clip, failed, frames_in, lacking, path, rewind, served, spans, together, verdict

clip(10, gop=25, kbit=150)


def trial(name, is_replaced):
    site, derby = served(name)
    site.publish(derby).wait(40)
    site.stream("end derby")
    time.sleep(5)
    site.kill("B")
    if is_replaced:
        shutil.rmtree(site.data("B"))
    site.start("B")
    for _ in range(2):
        time.sleep(5)
        rewind(site.url["B"] + "/derby")
    site.kill("A")
    replay, folder = rewind(site.url["B"] + "/derby")[0], site.stream("list derby", "B")["recording"]
    done = BOX.run("export", folder, "--output", name + ".ts", text=True)
    frames = frames_in(Path(path(name + ".ts")).read_bytes()) if os.path.exists(path(name + ".ts")) else []
    status = BOX.run("verify", folder).returncode
    print(f"{name}: replay {spans(replay)}; export {spans(frames)}; verify exits {status}; {done.stderr.strip()}")
    if lacking(replay, 1, 9):
        failed("the replay was not copied")
    return lacking(frames, 1, 9)


control, missing = together(lambda: trial("control", False), lambda: trial("replaced", True))
if control:
    failed("the control's export is not whole")
verdict(missing, f"the export lacks {missing:.0f} s of the 8 that were checked")
