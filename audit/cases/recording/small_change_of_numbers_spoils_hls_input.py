"""An HLS input moves to another packager. If its numbers are one behind, and its ladder is alike or the origin was
down, the export lacks a segment. If they are in step, it can have one twice. Control: it does not move."""

from _hls_faults import Case, follow_all, moves
from _recording import repeats, verdict


def is_gone(target: str, seconds: float) -> bool:
    return "both" in target and seconds > 15


got = follow_all(
    control=Case(moves(99, 0)),
    alike=Case(moves(21, 1, bandwidth=600000), is_gone),
    restart=Case(moves(15, 1), is_gone, [(15, 21)]),
    in_step=Case(moves(15, 0), is_gone),
)
lost = max(it.lost() for it in got.values())
twice = max(repeats([nth % 900 for nth in it.pictures if nth >= 0]) for it in got.values())
verdict(lost or twice, f"up to {lost} pictures are lost, and {twice} repeated")
