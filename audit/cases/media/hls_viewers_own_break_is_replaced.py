"""A viewer's own playlist replaces 16 s of the match with video from another host, as a blackout slate does.

Where its paths are the match's, a loader that drops the host plays the match instead.
In the control the break has paths of its own.

    python3 hls_viewers_own_break_is_replaced.py target/release/swarmcast
"""

from hls_break_rig import prepare, watch
from media_rig import verdict

prepare()
control_s, from_swarm = watch("control", lambda n: f"/ads/s{n}.ts", is_the_viewers=True)
same_s, _ = watch("same", lambda n: f"/live/s{n}.ts", is_the_viewers=True)
verdict(control_s >= 14 and from_swarm > 0, same_s < 14)
