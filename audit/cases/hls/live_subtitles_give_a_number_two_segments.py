"""Both origins have one feed, and each reads the same live subtitles from a pipe. They are parted at 13 s, and the
first is killed at 19 s. No number may name two segments (P281), and no frame may be lost. `cached`: the player is
behind nginx. `plain`: the two origins' own playlists are compared. Control: no subtitles."""

import os
import threading

from _hls import FPS, Feed, Player, Playlist, Site, clip, failed, insist, path, spans, together, variants, verdict

SECONDS = 30
FRAMES = clip(SECONDS)


def names(origin: str) -> dict[int, str]:
    """The file that each number names."""
    _, body, url = insist(variants(f"{origin}/hls/master.m3u8")[1][0])
    return {number: it[0].rsplit("/", 1)[1] for number, it in Playlist(body, url).segments.items()}


def trial(name: str) -> bool:
    """Returns whether a number was given twice, or a frame lost."""
    site, pipes = Site(name, "--hls --rewind 1h", edge=name != "plain"), []
    for machine in "AB":
        os.mkfifo(pipe := path(f"{name}{machine}.vtt"))
        pipes.append(os.open(pipe, os.O_RDWR))
        site.start(machine, "" if name == "control" else f"--subtitles fr={pipe}")
    if name != "plain":
        site.nginx()
    feed = Feed(FRAMES, site.inputs())

    def speak() -> None:
        for second in range(SECONDS):
            feed.until(second + 0.3)
            for pipe in pipes:
                os.write(pipe, f"00:00.000 --> 00:00.900\ncue-{second}\n\n".encode())

    threading.Thread(target=speak, daemon=True).start()
    feed.until(7)
    player = None if name == "plain" else Player(f"{site.edge}/hls/master.m3u8", site.address(1))
    feed.until(13)
    site.part()
    feed.until(19)
    if player is None:
        first, second = names(site.url["A"]), names(site.url["B"])
        doubled = [number for number, it in first.items() if second.get(number, it) != it]
        print(f"{name}: the origins list {len(first)} and {len(second)} numbers, and differ in {len(doubled)}")
        return bool(doubled) or len(first.keys() & second.keys()) < 8
    site.kill("A")
    feed.until(SECONDS)
    frames = list(player.frames)
    print(f"{name}: {spans(frames)}, saw {player.faults + player.errors}")
    is_whole = bool(frames) and frames == list(range(frames[0], frames[-1] + 1)) and frames[-1] > 23 * FPS
    return not is_whole or bool(player.faults)


control, *faults = together(*(lambda it=it: trial(it) for it in ("control", "cached", "plain")))
if control:
    failed("a player was disturbed with no subtitles")
verdict(any(faults), f"parted origins made other segments of one feed in {sum(faults)} of {len(faults)} trials")
