"""The timestamps of MPEG-TS wrap every 26.5 hours. An origin is restarted under a running encoder after one such wrap.
The export must keep the pause, and time every picture after it. Control: no wrap."""

from _recording import FPS, PORTS, Clock, Film, Origin, export, failed, ffmpeg, footage, frames_of, runs, verdict

WRAP_S = 2**33 / 90_000
film, wrong = Film(footage("film.ts", 20)), {}
for tag, offset in {"control": 0, "wrap": WRAP_S - 5}.items():
    ffmpeg(f"-i film.ts -c copy -output_ts_offset {offset} {tag}.ts")
feeds = [(Origin(tag, udp=next(PORTS)), frames_of(f"{tag}.ts")) for tag in ("control", "wrap")]
clock = Clock()
for origin, frames in feeds:
    clock.feed(origin, frames), clock.at(7, origin.kill), clock.at(10, origin.start)
clock.until(22)
for origin, _ in feeds:
    origin.stop()
    for name in (f"{origin.name}-out.mp4", f"{origin.name}-out.ts"):
        status, got = export(name, origin.name)[0], film.pictures(name)
        rows = ffmpeg(f"-i {name} -map 0:v -c copy -f framecrc -").splitlines()
        times = [int(it.split(",")[1]) for it in rows if it[0] != "#"]
        print(f"{name}: {runs(got)}, with {len(set(times))} times for {len(times)} pictures")
        wrong[name] = bool(status or set(range(16 * FPS, 19 * FPS)) - set(got) or len(set(times)) < len(times))
if wrong["control-out.mp4"] or wrong["control-out.ts"]:
    failed("the control is not whole")
verdict(any(wrong.values()), f"whether pictures are lost or share a time: {wrong}")
