"""`join_over_a_still_scene_goes_by_the_clocks.py`, with silence for its sound."""

import runpy

runpy.run_module("join_over_a_still_scene_goes_by_the_clocks", {"SOUND": "anullsrc"})
