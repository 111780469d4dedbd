"""Tells which of a clip's numbered pictures came through a ladder, and whether they still look the same."""

import subprocess as sp

WIDTH, HEIGHT = 64, 36
# The mean difference in brightness along the worst line. Encoding makes under 10, and a picture cut short over 30.
MOST_ERROR = 12


def thumbnails(file: str) -> list[bytes]:
    options = f"-map 0:v:0 -fps_mode passthrough -s {WIDTH}x{HEIGHT} -sws_flags area -pix_fmt gray -f rawvideo -"
    raw = sp.run(["ffmpeg", "-nostdin", "-v", "quiet", "-i", file, *options.split()], stdout=sp.PIPE).stdout
    return [raw[at : at + WIDTH * HEIGHT] for at in range(0, len(raw), WIDTH * HEIGHT)]


def number(picture: bytes) -> int:
    return sum((picture[2 * WIDTH + 4 * bit + 2] > 127) << bit for bit in range(16))


def error(picture: bytes, original: bytes) -> float:
    differences = [abs(a - b) for a, b in zip(picture, original, strict=True)]
    return max(sum(differences[at : at + WIDTH]) for at in range(0, len(picture), WIDTH)) / WIDTH


def compare(name: str, sources: list[str], output: str) -> tuple[list[int], list[int]]:
    """The numbers of the pictures that are missing, and of those that are damaged, repeated or out of order."""
    sent = {number(it): it for source in sources for it in thumbnails(source)}
    got = [(number(it), error(it, sent.get(number(it), bytes(len(it))))) for it in thumbnails(output)]
    missing = sorted(set(sent) - {n for n, _ in got})
    wrong = [n for nth, (n, off) in enumerate(got) if off > MOST_ERROR or (nth and n <= got[nth - 1][0])]
    worst = max((off for _, off in got), default=0)
    faults = f"{len(missing)} missing {missing[:8]}; {len(wrong)} wrong {wrong[:8]}"
    print(f"{name}: {len(got)} of {len(sent)} pictures; {faults}; worst error {worst:.1f}")
    return missing, wrong
