"""On a full edge, HLS players are told `full` in mid-play when each of two trackers is killed a second time."""

from hls_players_keep_to_the_budget import TRACKERS, lose_trackers
from rig import verdict

_, lost = lose_trackers("lost", TRACKERS)
verdict(lost, f"{lost} were lost at the later deaths")
