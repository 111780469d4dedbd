#!/usr/bin/env python3
"""Pulses of SYNs put a busy origin over its cap if it has no nftables, and so lacks the kernel's limit.

This is syn_pulses_exceed_the_cap.py, with the same pulses and the same control, but it does not install the limit.

    python3 syn_pulses_with_no_kernel_limit.py target/release/swarmcast
"""
import os, sys

script = os.path.join(os.path.dirname(os.path.abspath(__file__)), "syn_pulses_exceed_the_cap.py")
os.execv(sys.executable, [sys.executable, script, sys.argv[1], "--no-limit"])
