# 1741. A request reaches only the match that it meant

**Found by** the outside check of 0.5.0, serve 2 and 3. A delete that timed out on a stalled disk later ended the next live match of that name, and deleted its recording. One that was repeated at a parted standby deleted last week's.

**Cause.** A name was looked up when the change was made, however late, and with nothing listed it meant the last removed match. A request outlived its connection.

**Fix.** Deleting a recording needs the id. A request notes which matches have had its name as it arrives, and is refused if another has appeared since. It is dropped once its caller has hung up or 20 s have passed, which is checked after each sync too. `swarmcast stream` looks ids up among listed matches first.
A deadline alone would not do: a repeated request is a new one, with a deadline of its own.

**Test.** The seeded model in `serve/model.rs`, `processes/namesakes.rs`, `stale_delete_takes_the_next_match.py` and `repeated_delete_takes_an_older_recording.py`.

**Cost.** Scripts that delete by name through the API must give the id. `end` and `remove` make one more request.
