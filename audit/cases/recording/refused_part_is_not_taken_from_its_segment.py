"""One part of a low-latency HLS input is never served, though its whole segment is. The export lacks it. Control: all
are served."""

from _hls_faults import Case, follow_all, low_latency
from _recording import failed, verdict

got = follow_all(control=Case(low_latency), part=Case(low_latency, lambda it, _: "both-2.1." in it))["part"]
if got.lost() and not (got.export_names_a_hole and got.verify_names_a_hole):
    failed("the hole is not named")
verdict(got.lost() > 0, f"{got.lost()} pictures are lost")
