"""An HLS input moves to the ladder of another packager, whose numbers are one or two behind, at once or after an
outage. The export lacks that many segments. Control: it does not move."""

from _hls_faults import Case, follow_all, moves
from _recording import verdict

got = follow_all(
    control=Case(moves(99, 0)),
    **{
        f"{behind}-behind-at-{second}": Case(moves(second, behind), lambda it, at: "both" in it and at > 15)
        for behind in (1, 2)
        for second in (15, 21)
    },
)
found = {tag: it.lost() for tag, it in got.items()}
verdict(any(found.values()), f"up to {max(found.values())} pictures are lost: {found}")
