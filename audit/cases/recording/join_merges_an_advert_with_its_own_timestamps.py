"""`join_takes_two_showings_of_an_advert_for_one.py`, where both showings have the same timestamps too."""

import runpy

runpy.run_module("join_takes_two_showings_of_an_advert_for_one", {"IS_RESTAMPED": False})
