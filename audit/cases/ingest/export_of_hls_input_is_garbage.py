"""`export` of a run that followed an HLS playlist writes the swarm's own framing as if it were video (P70, P423, P428).

ffmpeg makes live HLS, in MPEG-TS and in fragmented MP4, and nothing fails. The control is the same clip as a file.
"""

import functools
import http.server
import os

from _camera import PORTS, Show, background, begin, checksums, clip, exported, sandbox, together

box = begin()
match = clip(box, "match.mp4", 24)
true = checksums(match)


class Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass


def run(kind):
    if kind == "file":
        show = Show(box, kind, match)
    else:
        folder, port = box.path(kind + "-site"), next(PORTS)
        os.mkdir(folder)
        background(
            http.server.ThreadingHTTPServer(
                ("127.0.0.1", port), functools.partial(Quiet, directory=folder)
            ).serve_forever
        )
        box.spawn(
            kind + "-packager",
            f"ffmpeg -re -i {match} -c copy -f hls -hls_time 2 -hls_segment_type {kind} {folder}/live.m3u8".split(),
        )
        show = Show(box, kind, f"http://127.0.0.1:{port}/live.m3u8", "--public-input", "--end-after", "3")
    show.origin.wait(60)
    status = box.run("export", kind).returncode
    found, said = exported(show, "all.ts")
    whole = sum(it.checksum in true for it in found)
    return (
        whole,
        f"{kind}: export exits with {status}, says {said!r}, and has {len(found)} pictures, of which {whole} are whole",
    )


control, *triggers = together((run, "file"), (run, "mpegts"), (run, "fmp4"))
print(*[it[1] for it in (control, *triggers)], sep="\n")
if control[0] < 590:
    sandbox.failed("the control lost pictures")
sandbox.verdict(min(triggers)[0] < 450, f"of 600 pictures, the exports of HLS have {[it[0] for it in triggers]} whole")
