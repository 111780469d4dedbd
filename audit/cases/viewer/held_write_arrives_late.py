"""A write to the player that is held up inside the kernel hands over video that is over 8 s old.

It is reported as `late`. strace stands in for a stalled disk or machine: it holds one write for 9 s, once the call has
begun. The control has no delay.
usage, as root, with strace: python3 held_write_arrives_late.py target/release/swarmcast
"""

import sys

sys.dont_write_bytecode = True
from held_write import plays_over_the_limit

late = plays_over_the_limit(sys.argv[1])
print(f"{len(late)} generation(s) reached the player over 8 s late.")
sys.exit(int(bool(late)))
