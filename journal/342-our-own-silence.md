# An origin took its own silence for the other's

**How it showed.**

| Fault | What followed |
|---|---|
| The origin stood still for 0.8 s, and its pipe closed meanwhile | It ended the broadcast for everyone, beside a standby with a good feed |
| The passive standby stood still for 1 s | It took over on waking, in 12 runs of 12, and 1.2 s were lost each time |
| The standby's link dropped for 1 s in every 9 | Six takeovers, and viewers played 88.4% |

**The cause** was the same in each. An origin judged its partner by the time since its last heartbeat, whether or not it could have heard one.

**The fix.**

- An origin keeps a list of its standstills, and counts silence only outside them. We subtract them, and do not start again after each, so that a machine that keeps stalling still takes over.
- A time in which nobody at all was heard counts as a standstill. While it lasts, an origin that has children does not take over. They time out after 6 s, so that wait has an end.
- With no children it cannot tell who is cut off, and must take over for the sake of the recording and of HLS players. It then says `is_unwatched` in its heartbeats until it has a viewer.
  When the two hear each other again, it is that one which gives way, although its epoch is the higher.
- The end is signed only when the partner has said that it has no input, or has been silent for 1.5 s of our waking time.

**The cost.** An origin whose standby is lost just as its input ends signs the end up to 0.9 s later. A standby whose children are all lost together with the origin takes over after about 6 s,
unless another viewer calls first. An origin of 0.3 does not know `is_unwatched`. Beside one, both give way, and the primary takes over again 1.5 s later.

**The tests** are in `crates/proto/tests/hostile/failover_silence.rs`. In `audit/cases/storage` they are `pause_and_closed_pipe_end_broadcast.py`, `paused_standby_takes_over.py` and `cut_off_standby_takes_over.py`.
