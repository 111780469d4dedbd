# 883. A punch that overtook the tracker's answer

**How it showed.** `a_full_cone_is_told_from_an_ordinary_one` failed in 4 runs of 33 on a busy machine. The viewer behind the full cone played well, but said "port closed" for good.

**The cause,** found by reading. A viewer [tests its NAT once](78-reachability.md), by putting off its call to one of its first parents and seeing whether that one's punch gets in.
The tracker asks the parents to punch before it answers the viewer. Where the round trips are short and a process waits for a processor, the punch comes first. It was ignored, and is not sent again.

**The fix.** A viewer that has sent nothing to any peer remembers the last punch from a public IPv4 address for a tick or two. If the answer then lists its sender, the NAT lets strangers in.
The test then passed 72 times in 72. We know of no cost.

**Test.** `a_punch_that_has_just_overtaken_the_trackers_answer_shows_it_too`.
