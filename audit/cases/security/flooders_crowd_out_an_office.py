#!/usr/bin/env python3
"""A few addresses that know an object's name have nginx refuse an office, which asks for more than one viewer does.

It is few_addresses_use_up_the_edges_limits.py, with an honest address that asks ten times a second. That is within its third.

    python3 flooders_crowd_out_an_office.py target/release/swarmcast      (needs nginx)
"""
import os, sys

script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "few_addresses_use_up_the_edges_limits.py")
os.execv(sys.executable, [sys.executable, "-B", script, sys.argv[1], "10"])
