"""With a separate tracker, a dropped seller's viewers are cut off within about an hour, though "those who are already
watching stay until their tickets expire" (P63). To save that hour, libfaketime moves the origin's wall clock on by 72
minutes, in steps. The ticket lasts for five hours. The control keeps its seller.
"""

from _dropped_seller import trial
from _hls import failed, together, verdict

control, is_cut_off = together(lambda: trial("control"), lambda: trial("trial"))
if control:
    failed("the control stopped")
verdict(is_cut_off, "the viewer was cut off" if is_cut_off else "the viewer stayed")
