"""`watch` cannot play the link of an HLS input. It must say so and fail, and give its player no bytes."""

import os
import subprocess

from _feeds import begin, sandbox
from _upstream import follow, serve

box = begin()
url = serve(box, lambda _, __, ___, body: (200, {}, body))
follow(box, "origin", url("open"), 3)
if not sandbox.wait_for(lambda: "Following" in box.said("origin"), 30):
    sandbox.failed("the origin does not follow the playlist")
watch = box.spawn("watch", [box.program, "watch", "origin/link", "--output", "out.ts"])
try:
    status = watch.wait(30)
except subprocess.TimeoutExpired:
    status = None
said, written = box.said("watch"), os.path.exists(box.path("out.ts")) and os.path.getsize(box.path("out.ts"))
is_refused = status == 1 and "loader for hls.js" in said and "live," not in said
sandbox.verdict(written or not is_refused, f"watch exits with {status}, writes {written} bytes, and says {said!r}")
