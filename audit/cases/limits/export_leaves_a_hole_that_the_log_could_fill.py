"""A disk that stalls for longer than the origin can hold its input leaves one hole in the saved input, and another,
earlier, in the log. The folder so has every picture. But `export` leaves out those that only the log has, and exits
with 0.

The feed is 40 Mbit/s, and syncs hang for 36 s. Control: they hang for 10 s.
"""

import glob
import os
import sys
import time

from _overload import report, sandbox, sh, side_by_side

SECONDS = 56

results = side_by_side("10", "36")
if isinstance(results, str):
    sandbox.seal()
    box = sandbox.Sandbox(sys.argv[1], in_memory=True)
    sh(f"mount -o remount,size=4g {box.folder}")
    sh(f"cc -O2 -DSHIM -shared -fPIC -o {box.path('shim.so')} audit/promises/check_promises/helper.c")
    sh(
        f"""ffmpeg -v error -f lavfi -i testsrc2=s=640x360:r=25,noise=alls=90:allf=t -f lavfi -i sine \
        -t {SECONDS} -threads 2 -c:v libx264 \\
        -preset ultrafast -tune zerolatency -pix_fmt yuv420p -b:v 40M -maxrate 40M -bufsize 20M \
        -g 50 -sc_threshold 0 -c:a aac {box.path("feed.ts")}"""
    )
    shim = {"LD_PRELOAD": box.path("shim.so"), "SHIM_AT": box.path("disk")}
    origin, _ = box.origin("a", "--listen", "127.0.0.1:7350", "--cap", "300Mbit", env=shim)
    encoder = box.spawn("encoder", "ffmpeg -v error -re -i feed.ts -c copy -f mpegts -".split(), stdout=origin.stdin)
    origin.stdin.close()
    time.sleep(8)
    open(box.path("disk.stall"), "w").close()
    time.sleep(int(results))
    os.unlink(box.path("disk.stall"))
    encoder.wait(60), origin.wait(60)

    def pictures(*files):
        """A checksum of each, by which it is known in any file."""
        lines = [
            line
            for file in files
            for line in sh(f"ffmpeg -v error -i {file} -map 0:v -c copy -f framecrc -").splitlines()
            if line[0] != "#"
        ]
        return [tuple(it.split(",")[4:6]) for it in lines]

    def export(name, *flags):
        done = box.run("export", "a", "--output", name + ".ts", *flags)
        kept = set(pictures(*glob.glob(box.path(name + "*.ts"))))
        lacking = [n for n, it in enumerate(fed) if it not in kept]
        return {"lacks": lacking, "status": done.returncode, "said": " ".join(done.stderr.decode().split())}

    fed = pictures(box.path("feed.ts"))
    report({"log": export("log", "--rendition", "0"), "plain": export("plain")})

for stall, exports in results.items():
    for name, it in exports.items():
        where = f" between {it['lacks'][0] / 25:.0f} and {it['lacks'][-1] / 25:.0f} s" if it["lacks"] else ""
        print(
            f"a stall of {stall} s, the {name} export: lacks {len(it['lacks']) / 25:.1f} s{where}, exits with"
            f" {it['status']}, and says: {it['said']}"
        )
if any(len(it["lacks"]) > 2 or it["status"] for it in results["10"].values()):
    sandbox.failed("the control's exports are not whole")
log, plain = results["36"]["log"], results["36"]["plain"]
unfilled = len({*plain["lacks"]} - {*log["lacks"]}) / 25
sandbox.verdict(unfilled > 2.5, f"the plain export lacks {unfilled:.1f} s that the log has")
