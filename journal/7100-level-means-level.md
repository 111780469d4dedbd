# 7100. Level means level

**Found by** the outside check of 0.7.0: `recording` 4, `operator` 1 and `core` 11.

| It showed as | Cause | Fix |
|---|---|---|
| `folders_level` was 1 while a nearly full standby lacked half a match | A full disk asked with a horizon at the end of time, so it wanted nothing, and the round proved it level | It asks with its true horizon, and says that it is full. The other reads no batch, and only says whether anything is lacking. |
| An origin at a new address never got the copy, and nothing warned | Heartbeats are answered wherever they come from, so the partner was heard, and its name was never looked up again | The name is looked up while the copy's link is down too. `not_copied` warns whenever the partner is heard and the copy stands still. |
| A sound pair ended with "keep both" | The last to leave wanted a round since its own end, when the other had gone | The goodbye says whether the receiver has confirmed all that the sender ever recorded. |

Two more claims were too early. A round left out what was going live, and counted what the receiver had not yet synced. Each end now says how old the oldest of those is, and the round proves the folders level only as of then.

**Not chosen:** moving the partner's address on a heartbeat. Whoever could race one heartbeat would then have the copy sent to them, and the name is what the operator has said.

**Release 0.7.0.** A tester's check of d443cf2e found that a mixed pair copied nothing, since the third lane had changed the packets. New fields now follow the old ones, which 0.7.0 passes over, and requests go in its backfill lane.

**Tests.** `a_disk_with_no_room_is_not_whole_and_catches_up_once_it_has_some`, `an_origin_that_leaves_says_whether_the_other_has_all_that_it_recorded`, the drawn histories of `crates/store/src/log/copy/histories.rs`, and the finds' scripts.

**It costs** two bytes in each packet.
