# 6901. A request that waited through a pause changed a later match

**Found by** the outside check of 0.7.0, serve 6.

**How it showed.** A PUT hung for 30 s at a paused server. Meanwhile the name was added, removed and added again at the other. The PUT then got 200, and the real match became an unlisted rehearsal that refused season tickets.

**Causes.** A PUT that had meant no match could take any that had appeared, since it might be the repeat of the request that added it. And the 20 s after which a request is refused began only when it was read.

**Fix.** Such a PUT is a repeat only if the match has its settings, and then it changes nothing. Otherwise it gets the 409 that other requests get. A change that is read just after a pause dates from the start of that pause.

**Tests.** The model in `serve/model.rs` had an exception for just this case, which is deleted. `a_request_that_is_read_just_after_a_pause_dates_from_its_start` has the date, and `serve/held_add_overwrites_a_later_match.py` shows both on real processes.

**Cost.** For 2 s after a pause of 18 s or more, a server cannot tell new changes from held ones, and refuses both. They can be sent again at once. Of two PUTs with different settings that race for a new name, the loser is now refused, where it used to overwrite the winner.
