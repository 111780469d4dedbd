"""An origin's first fetch of HLS after a restart is refused. The export lacks saved sound or pictures, or names a hole
that is not there. Control: no refusal at the restart."""

from _hls_faults import Case, follow_all, ladder, long, low_latency
from _recording import verdict


def lacks_sound(target: str, seconds: float) -> bool:
    return "sound" in target and 7.5 < seconds < 15.5


got = follow_all(
    control=Case(ladder, lacks_sound, [(15, 19)]),
    sound=Case(ladder, lambda it, at: lacks_sound(it, at) or (".ts" in it and 15 < at < 21), [(15, 19)]),
    parts=Case(low_latency, lambda it, at: ".ts" in it and 15 < at < 18, [(10.9, 16)]),
    whole=Case(long, lambda it, at: ".ts" in it and 9.5 < at < 17, [(13, 14.5)]),
).values()
pictures, sounds = max(it.lost() for it in got), max(1687 - len(it.sounds) for it in got)
is_wrong = pictures > 0 or sounds > 0 or any(it.export_names_a_hole for it in got)
verdict(is_wrong, f"up to {pictures} pictures and {max(0, sounds)} frames of sound are lost")
