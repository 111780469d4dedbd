"""An input of 6 Mbit/s with padding is sent as 2 Mbit/s, with --retain 32MB and --rewind 40s. The window takes 11 MB,
which is under 7/16 of that, so the log should keep it (P426, P536). The origin is restarted at 50 s. Control: no
restart."""

from _recording import FPS, Clock, Film, Origin, export, failed, footage, frames_of, megabytes, runs, verdict

frames = frames_of(footage("in.ts", 60, kbit=2000, more="-muxrate 6M"))
film, clock = Film("in.ts"), Clock()
origins = {
    name: Origin(name, "--retain", "32MB", "--rewind", "40s", udp=9000 + nth)
    for nth, name in enumerate(("control", "fault"))
}
feeds = [clock.feed(it, frames) for it in origins.values()]
clock.until(49.5), origins["fault"].stop(), origins["fault"].start()
[it.join() for it in feeds]
back = {}
for name, origin in origins.items():
    origin.stop(), export(name + "-log.ts", name, "--rendition", "0"), export(name + ".ts", name)
    log, saved = ([it for it in film.pictures(name + end) if it >= 0] for end in ("-log.ts", ".ts"))
    back[name] = (1500 - min(log)) / FPS
    print(
        f"{name}: the log has {runs(log)} ({megabytes(name, 'log'):.1f} MB), and the input {runs(saved)}"
        f" ({megabytes(name, 'input'):.1f} MB)"
    )
if back["control"] < 38:
    failed("the control lost its window")
verdict(
    back["fault"] < 36,
    f"after the restart the log goes back {back['fault']:.0f} s, and without it {back['control']:.0f} s",
)
