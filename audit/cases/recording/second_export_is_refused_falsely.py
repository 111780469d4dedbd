"""A match that comes by RTMP is exported as an MP4 beside the live origin, and again to the same name at the end. The
second holds all of the first, so it should replace it (P422, P429), and not say that it lacks video. Control:
--rendition 0."""

import time

from _recording import BOX, KEY, Clock, Film, Origin, export, failed, footage, verdict

film = Film(footage("in.ts", 16, kbit=1500))
origin = Origin("match", "--input", "rtmp://127.0.0.1:1935", "--input-key", KEY)
encoder, clock = (
    BOX.spawn("encoder", f"ffmpeg -v warning -re -i in.ts -c copy -f flv rtmp://127.0.0.1:1935/live/{KEY}".split()),
    Clock(),
)
KINDS = {"control.mp4": ("--rendition", "0"), "match.mp4": (), "match.ts": ()}
for nth in range(8):
    clock.until(4 + nth * 1.13)
    for name, flags in KINDS.items():
        export(f"{nth}{name}", "match", *flags)
encoder.wait(30), time.sleep(1), origin.stop()
refused = {}
for name, flags in KINDS.items():
    export("whole" + name, "match", *flags)
    whole, refused[name], why = (film.pictures("whole" + name), film.sounds("whole" + name)), 0, ""
    for nth in range(8):
        is_held = all(
            set(part) <= set(all)
            for part, all in zip((film.pictures(f"{nth}{name}"), film.sounds(f"{nth}{name}")), whole, strict=False)
        )
        status, notes = export(f"{nth}{name}", "match", *flags)
        if status and is_held:
            refused[name], why = refused[name] + 1, notes
    print(
        f"{name}: {refused[name]} of 8 were refused, though the new export has every picture and frame of sound of the"
        f" old. {why}"
    )
if refused["control.mp4"]:
    failed("the control was refused")
verdict(sum(refused.values()), f"{sum(refused.values())} of 16 second exports failed")
