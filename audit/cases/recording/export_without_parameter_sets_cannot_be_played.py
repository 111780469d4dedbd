"""An encoder sends H.264's parameter sets only at its start, as in journal 633. The origin packages that, and viewers
can join at any keyframe. An export with --from, and one after --retain has deleted the beginning, should play too
(P133, P428, P426). Control: the same video with the sets at every keyframe."""

import itertools
import time

from _recording import Clock, Film, Origin, export, failed, footage, frames_of, path, runs, verdict

footage("control.ts", 30, kbit=2000)
film, frames = Film("control.ts"), frames_of("control.ts")


def without_sets(frame):
    """Turns the sets into filler data of the same length."""
    frame = bytearray(frame)
    for kind in (b"\x67", b"\x68"):
        at = frame.find(b"\0\0\1" + kind, 0, 1000)
        if at >= 0:
            end = frame.index(b"\0\0\1", at + 4)
            end -= frame[end - 1] == 0
            frame[at + 3 : end] = b"\x0c" + b"\xff" * (end - at - 5) + b"\x80"
    return bytes(frame)


feeds = {
    "control": frames,
    "fault": [it if nth == 0 or nth % 50 else without_sets(it) for nth, it in enumerate(frames)],
}
open(path("fault.ts"), "wb").write(b"".join(feeds["fault"]))
if film.pictures("fault.ts") != list(range(750)):
    failed("the feed does not play")
ports = itertools.count(9000)
origins = {
    (tag, kind): Origin(f"{tag}-{kind}", *flags, udp=next(ports))
    for tag in feeds
    for kind, flags in (("whole", ()), ("retained", ("--retain", "8MB")))
}
clock = Clock()
[it.join() for it in [clock.feed(origin, feeds[tag]) for (tag, _), origin in origins.items()]], time.sleep(4)
[it.stop() for it in origins.values()]
bad = dict.fromkeys(feeds, 0)
for tag in feeds:
    for nth, (kind, extension, flags) in enumerate(
        (
            ("whole", "ts", ("--from", "10s", "--for", "4s")),
            ("whole", "mp4", ("--from", "10s", "--for", "4s")),
            ("retained", "ts", ()),
            ("retained", "mp4", ()),
            ("retained", "mp4", ("--rendition", "0")),
        )
    ):
        status, notes = export(f"{tag}{nth}.{extension}", f"{tag}-{kind}", *flags)
        got = [it for it in film.pictures(f"{tag}{nth}.{extension}") if it >= 0]
        bad[tag] += not got
        print(
            f"export {tag}-{kind} {' '.join(flags)} as {extension}: status {status}, pictures {runs(got)}, and it said"
            f" {notes!r}"
        )
if bad["control"]:
    failed("the control does not play")
verdict(bad["fault"], f"{bad['fault']} of 5 exports have no picture that can be decoded")
