"""Nothing watches the ffmpeg that reads a file, so if it hangs the broadcast stops for good (P85).

The origin's ffmpeg is stopped at 8 s, and the run lasts to 50 s. In the control its input is an encoder, and not a
file.
"""

import contextlib
import os
import signal

from _camera import Show, begin, clip, sandbox, together

box = begin()
match, LADDER = clip(box, "match.mp4", 60), ("--ladder", "180p:400kbit")


def run(name, source, *flags):
    show = Show(box, name, source, *flags)
    viewer = show.watch()
    if source == "rtmp":
        show.encode("encoder", match)
    show.until(8)
    hung = os.pidfd_open(show.helper())
    signal.pidfd_send_signal(hung, signal.SIGSTOP)
    show.until(50)
    warnings, played = show.warnings(), viewer.judge()
    with contextlib.suppress(ProcessLookupError):
        signal.pidfd_send_signal(hung, signal.SIGKILL)
    return max(played.numbers, default=0) / 25, f"{name}: played {played}; warnings {warnings}"


control, *triggers = together(
    (run, "encoder-ladder", "rtmp", *LADDER), (run, "file-ladder", match, *LADDER), (run, "file", match)
)
print(*[it[1] for it in (control, *triggers)], sep="\n")
if control[0] < 40 or min(triggers)[0] < 4:
    sandbox.failed("the control did not recover, or a file never played")
sandbox.verdict(min(triggers)[0] < 40, f"after 50 s, the files had been played up to {[it[0] for it in triggers]} s")
