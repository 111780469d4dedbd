#!/usr/bin/env python3
"""Pulses of SYNs put a busy origin over its cap if it has no privilege. Some kernels then refuse its filters too.

This is syn_pulses_with_no_kernel_limit.py, but the origin has no capabilities.

    python3 syn_pulses_at_an_unprivileged_origin.py target/release/swarmcast
"""

import os
import sys

script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "syn_pulses_exceed_the_cap.py")
os.execv(sys.executable, [sys.executable, script, sys.argv[1], "--no-limit", "--unprivileged"])
