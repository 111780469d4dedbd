"""An advertisement is spliced in twice, 10 s apart. The origin dies in the first showing, and the standby's input
begins in the second. The join must have all that each folder has, and not hide the gap between them.
Control: the second is another advertisement."""

from pathlib import Path

from _recording import (
    BOX,
    FPS,
    PORTS,
    Clock,
    export,
    failed,
    ffmpeg,
    files_of,
    footage,
    frames_of,
    own_input,
    pair,
    path,
    pictures,
    verdict,
)

IS_RESTAMPED = globals().get("IS_RESTAMPED", True)
footage("film.ts", 14), footage("ad.ts", 6, seed=2), footage("other.ts", 6, seed=3)
ffmpeg("-i film.ts -c copy -f segment -segment_time 2 -segment_time_delta 0.2 %d.ts")
feeds, lost = {}, {}
for tag, second in {"control": "other", "again": "ad"}.items():
    names = [f"{it}.ts" for it in (0, 1, "ad", 2, 3, second, 4, 5, 6)]
    Path(path("list.txt")).write_text("".join(f"file {it}\n" for it in names))
    ffmpeg(f"-f concat -i list.txt -c copy {tag}-feed.ts")
    frames = [it for name in ([f"{tag}-feed.ts"] if IS_RESTAMPED else names) for it in frames_of(name)]
    feeds[tag] = frames, pair(tag, udp=(next(PORTS), next(PORTS)))
clock = Clock()
for frames, (a, b) in feeds.values():
    clock.feed(a, frames), clock.feed(b, frames, lost=range(15 * FPS)), clock.at(9.1, a.kill)
clock.until(28), BOX.stop_all()
for tag, (_, (a, b)) in feeds.items():
    alone = [export(it.name + ".ts", own_input(it.name)) and len(pictures(it.name + ".ts")) for it in (a, b)]
    answer = export(tag + ".ts", a.name, b.name)
    joined = [len(pictures(it)) for it in files_of(tag + ".ts")]
    print(f"{tag}: the folders have {alone} pictures, and the join's files {joined}; {answer}")
    lost[tag] = sum(alone) - sum(joined)
if lost["control"]:
    failed("the control is not whole")
verdict(lost["again"], f"the join lacks {lost['again']} pictures")
