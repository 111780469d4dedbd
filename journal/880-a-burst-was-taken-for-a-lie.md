# 880. A burst was taken for a lie

**How it showed.** `an_origin_whose_line_is_slower_than_its_cap_keeps_within_the_line` failed in 4 runs of 26 on a busy machine. An origin with a cap of 100 Mbit/s had found its line of 20, and then flooded it again. Up to a quarter of its packets were dropped in those ten seconds.

**The cause.** [A cut is taken back](570-liars-who-come-first.md) if those who caused it report, for 0.3 s, a longer queue than the others' round trips.
But children report at different moments, and on a nearly full line each keyframe makes a queue that comes and goes. In the one failure that we traced, honest children reported up to 60 ms beside round trips of about 30.
A viewer goes back to 85% of a rate that it has measured. A server goes back to its whole cap, and takes over two seconds to come down again.

**The fix.** For a server, the reported queue must be 40 ms longer than those round trips, and stay so for a second, which is as long as it takes to make a cut. Viewers are unchanged.
The test then passed 48 times in 48, and the worst run dropped 776 packets, where about 1,900 are allowed.

**The cost.** A cut that liars have caused at a server is taken back 0.7 s later. If they claim less than 40 ms more than a round trip, it is left to recover slowly.

**Test.** `a_servers_cut_is_taken_back_for_a_lasting_lie_but_not_for_the_queue_of_a_burst`.
