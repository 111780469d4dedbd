# 7602. Places lapsed while no server could answer

**Found by** the outside check of 0.7.0, edge 2, and a tester's check of the later work, which had a restart in a break.

**Causes.** A tracker that hears no origin answers no holder, and took their silence for absence. And a holder whose place had an old date was refused for the first 4 s of video, in case later places were shown. That was so even if the server held the place itself, or had been shown places all through a break.

**Fix.** No silent holder's place lapses at a tracker that is cut off. Absence counts afresh from its return, if there is a new run or no other server has places. Otherwise those holders have moved, and to keep their room would refuse repairs for 25 s.
An old place is doubted only if it is not held here, and only for the first 4 s in which such places are shown.

**Tests.** `a_tracker_keeps_its_places_through_an_outage_in_which_it_could_answer_nobody`, `those_who_have_waited_through_a_break_with_a_restart_in_it_have_its_first_video`, `edge/queue_takes_edge_places_after_an_outage.py` and `core/restart_in_a_break_queues_http_viewers_at_its_end.py`.

**Cost.** The room of a viewer who left during the outage lies idle for 25 s after it.
