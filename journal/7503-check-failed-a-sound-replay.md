# 7503. `check` failed a sound replay

**Found by** the outside check of 0.7.0, operator 9 and serve 9. After the end, or a match's removal, `check` blamed UDP, the partner and tickets.

**The cause.** It tested what a live broadcast needs. After the end there is no swarm, and the origins send no heartbeats.

**The fix.** If every origin that answers says that it is over, those tests are left out. `check` takes a lease on the start of the replay, fetches its first object from where the lease says, and checks the signature. With no replay it fails, and says only that the broadcast is over.

**The tests** are `after_the_end_it_fetches_the_replay_and_blames_no_network`, `operator/check_fails_a_sound_replay.py` and `serve/check_invents_faults_for_a_removed_match.py`.
