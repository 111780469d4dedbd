"""`back_off_outlasts_an_absent_origin.py`, with its limits, on pictures that each carry their number."""

import runpy

from cdn import BehindCache

still = BehindCache.picture
BehindCache.picture = lambda origin, number, packets: still(origin, number, packets)[:-16] + b"%016d" % number
runpy.run_module("back_off_outlasts_an_absent_origin")
