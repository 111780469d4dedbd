"""A tracker that restarts no longer knows whom it gave passes, so a dropped seller's viewer cannot renew its own (P63).
The control has the restart, and keeps its seller.
"""

from _dropped_seller import trial
from _hls import failed, together, verdict

control, is_cut_off = together(lambda: trial("control", restarts=True), lambda: trial("trial", restarts=True))
if control:
    failed("the control stopped")
verdict(is_cut_off, "the viewer was cut off" if is_cut_off else "the viewer stayed")
