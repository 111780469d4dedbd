"""If a pipe's fragments of MP4 grow long after it has begun, their old pictures are played as fresh (P139).

The encoder cuts a fragment at each keyframe. Those are 2 s apart for 10 s, and then 15 s apart, as in a calm scene.
That delay was not there at the start, so an app must get nothing that is over 8 s old. The control's stay 2 s apart.
"""

from _rig import AAC, FPS, H264, Show, begin, clip, sandbox, together

SECONDS, MP4 = 46, "-f mp4 -movflags frag_keyframe+empty_moov+default_base_moof -flush_packets 1 -"
box = begin()


def run(name, keyframes):
    options = f"{H264.replace('-g 50', '-g 9999')} -force_key_frames {','.join(map(str, keyframes))} {AAC}"
    match = clip(box, f"{name}.mkv", SECONDS + 6, options, size="192x112")
    show = Show(box, name, "-")
    viewer = show.watch()
    show.encode("encoder", match, MP4, stdout=show.origin.stdin)
    show.roll()
    show.until(SECONDS)
    played = viewer.judge()
    print(f"{name}: {played}; {viewer.says()}")
    return played


control, trial = together((run, "control", range(0, 52, 2)), (run, "grown", [0, 2, 4, 6, 8, 10, 25, 40, 42, 44, 46]))
if control.too_old or len(control.numbers) < (SECONDS - 12) * FPS or not trial.numbers:
    sandbox.failed("the control was not played in time, or the trial not at all")
sandbox.verdict(trial.too_old, f"{trial.too_old} pictures were over 8 s old, and the oldest {trial.oldest:.1f} s")
