"""An HLS input loses its best rendition, or an origin restarts on an old copy of a low-latency playlist. The export
has some moments twice. Control: neither happens."""

from _hls_faults import Case, follow_all, ladder, low_latency
from _recording import repeats, verdict

BEST = '#EXT-X-STREAM-INF:BANDWIDTH=600000,AUDIO="a"\nhigh.m3u8\n'
got = follow_all(
    control=Case(ladder),
    ladder=Case(lambda it, at: ladder(it, at).replace(BEST, BEST * (at < 15)), lambda it, at: "high" in it and at > 15),
    parts=Case(lambda it, at: low_latency(it, 10 if 15 < at < 19 else at), kills=[(15, 15.5)]),
)
found = {tag: repeats([nth % 900 for nth in it.pictures if nth >= 0]) for tag, it in got.items()}
verdict(any(found.values()), f"up to {max(found.values())} pictures are repeated: {found}")
