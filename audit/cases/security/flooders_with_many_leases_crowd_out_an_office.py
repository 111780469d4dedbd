#!/usr/bin/env python3
"""A few addresses that have each taken twenty leases, and given them back, have nginx refuse an office.

It is flooders_crowd_out_an_office.py, in which each flooder has one.
"""

import os
import sys

script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "few_addresses_use_up_the_edges_limits.py")
os.execv(sys.executable, [sys.executable, "-B", script, sys.argv[1], "10", "20"])
