"""Each origin has an encoder of its own, whose frames are all padded to one size, so only decoding lines them up.
The origin is killed. With a standby that is 14 s later and is told 2, nothing may be played twice (P143).
With one that is 2 s later and is told nothing, viewers may skip no more than 8 s and a group of pictures.
"""

from _camera import AAC, begin, clip, pair, sandbox, together

box = begin()
PADDED = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -sc_threshold 0 -bf 0 -x264-params nal-hrd=cbr -g {0}"
PADDED += " -qmin 30 -b:v {1}k -minrate {1}k -maxrate {1}k -bufsize {2}k"
LOOKS = {"size": "160x96", "picture": "life", "then": ":seed=1"}
SETTINGS = (50, 1500, 150), (40, 1800, 180)
cameras = [clip(box, f"{it[0]}.flv", 66, f"{PADDED.format(*it)} {AAC}", **LOOKS) for it in SETTINGS]


def run(name, lag, *flags):
    first, second = pair(box, name, "rtmp", *flags)
    viewer = first.watch()
    first.roll()
    first.encode("encoder", cameras[0])
    first.until(lag)
    second.encode("encoder", cameras[1])
    first.until(38)
    first.origin.kill()
    first.until(64)
    played = viewer.judge()
    skipped = len(set(range(250, max(played.numbers))) - set(played.numbers)) / 25
    print(f"{name}: skipped {skipped:.1f} s; {played}")
    return played.backward, skipped if max(played.numbers) > 1_000 else 30


(repeated, _), (also_repeated, skipped) = together((run, "false", 14, "--max-feed-lag", "2"), (run, "untold", 2))
repeated += also_repeated
sandbox.verdict(repeated or skipped > 10, f"{repeated} pictures were repeated, and viewers skipped {skipped:.1f} s")
