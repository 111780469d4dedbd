"""An origin is given slides that are 12 s apart, with no sound. A viewer with no peers must be given each.
Control: a viewer with peers."""

from rig import Feed, Origin, Viewer, failed, frame_bytes, runs, stop_all, verdict

SLIDES, APART_S = 6, 12
origin = Origin("origin", "127.0.0.1:7350")
viewers = {peers: Viewer(peers, origin.link, "--peers", peers) for peers in ("share", "none")}
clock = Feed(SLIDES * APART_S)
for nth in range(SLIDES):
    clock.until(nth * APART_S)
    origin.give(frame_bytes(nth, kbit=300, gop=1))
clock.until((SLIDES - 1) * APART_S + 6)
stop_all()
lost = {peers: len(set(range(2, SLIDES)) - set(it.frames())) for peers, it in viewers.items()}
print({peers: runs(it.frames()) for peers, it in viewers.items()})
if lost["share"]:
    failed("the control lost slides")
verdict(lost["none"], f"a viewer with no peers lost {lost['none']} of the last {SLIDES - 2} slides")
