"""Segments of HLS are refused for a while, and then served. The export lacks them. Control: none is refused."""

from _hls_faults import Case, ending, follow_all, hang, long
from _recording import verdict

got = follow_all(
    control=Case(long),
    late=Case(long, lambda it, at: "both-5." in it and at < 13),
    first=Case(long, lambda it, at: ".ts" in it and at < 5),
    tail=Case(ending, lambda it, at: ".ts" in it and 29.5 < at < 35.5),
    killed=Case(long, lambda it, at: 7.5 < at < 16.2 or ("both-4." in it and at < 20 and hang(6)), [(19, 21)]),
)
most = max(it.lost() for it in got.values())
verdict(most > 0, f"up to {most} pictures are lost")
