"""When a ladder's ffmpeg is short of processor time, the origin drops video. `export --rendition 0` then lacks many
seconds from the middle of the match, names no gap, and exits with 0.

For 20 s of 40, that ffmpeg runs for about 1% of the time. Control: it is left alone.
"""

import contextlib
import glob
import os
import re
import signal
import sys
import time

from _overload import report, sandbox, sh, side_by_side

results = side_by_side("left alone", "starved")
if isinstance(results, str):
    sandbox.seal()
    box = sandbox.Sandbox(sys.argv[1], in_memory=True)
    sh(
        f"""ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=25 -f lavfi -i sine -t 40 \
        -c:v libx264 -preset ultrafast -tune zerolatency \\
        -pix_fmt yuv420p -b:v 2M -g 50 -sc_threshold 0 -c:a aac {box.path("feed.ts")}"""
    )
    origin, _ = box.origin("a", "--listen", "127.0.0.1:7350", "--cap", "30Mbit", "--ladder", "360p:1Mbit,180p:400kbit")
    encoder = box.spawn("encoder", "ffmpeg -v error -re -i feed.ts -c copy -f mpegts -".split(), stdout=origin.stdin)
    origin.stdin.close()
    time.sleep(8)
    end = time.time() + 20
    while results == "starved" and time.time() < end:
        children = []
        for file in glob.glob(f"/proc/{origin.pid}/task/*/children"):
            with contextlib.suppress(OSError):
                children += map(int, open(file).read().split())
        for order, length in (signal.SIGSTOP, 0.97), (signal.SIGCONT, 0.01):
            for child in children:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(child, order)
            time.sleep(length)
    encoder.wait(60), origin.wait(60)
    done = box.run("export", "a", "--rendition", "0", "--output", "log.ts")
    probe = "ffprobe -v error -select_streams v -show_entries packet=pts -of default=nw=1"
    pictures = sum(len(sh(f"{probe} {it}").split()) for it in glob.glob(box.path("log*.ts")))
    report({"lacks": 40 - pictures / 25, "status": done.returncode, "said": " ".join(done.stderr.decode().split())})

for name, it in results.items():
    print(f"{name}: the export lacks {it['lacks']:.1f} s, exits with {it['status']}, and says: {it['said']}")
if abs(results["left alone"]["lacks"]) > 0.5 or results["left alone"]["status"] or results["left alone"]["said"]:
    sandbox.failed("the control's export is not whole")
starved = results["starved"]
if starved["lacks"] < 1:
    sandbox.failed("the origin dropped nothing, so there was no gap to name")
is_told = re.search(r"(?i)not recorded|gap|break|missing|left out|lack|dropped|skip", starved["said"])
sandbox.verdict(
    not is_told, f"the export lacks {starved['lacks']:.1f} s, and {'says so' if is_told else 'names no gap'}"
)
