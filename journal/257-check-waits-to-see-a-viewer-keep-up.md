# 257. `check` waits to see a viewer keep up

**How it showed.** The origin's line carried 60% of the stream, and a viewer played at most 5% of it. `check` said `ok` nine times of nine.

**The cause.** One generation and no gap in 3 s was a pass, but a gap is declared only after 8 s.

**The fix.** The trial is cut into rounds of 3 s, each of which ends only as video comes. It passes at the first round that has no gap, and whose least delay is within 150 ms of the least in the round before.
So a first burst and a buffer that settles are allowed for, and a viewer that keeps falling behind is not. With no such round in 19 s it fails. The trial over TCP port 443 is judged alike.
[Entry 276](276-check-judges-by-the-end-of-its-trial.md) made this stricter.

**What it cost.** A sound broadcast takes 6 s to check, and not 3. A line that falls behind by under 5% still passes.

**Tests.** `it_fails_a_stream_that_begins_but_does_not_keep_coming`, the tests in `check/pace.rs`, and `audit/cases/operations/check_passes_a_stream_that_cannot_be_watched.py`.
