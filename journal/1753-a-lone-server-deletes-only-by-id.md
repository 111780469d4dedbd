# 1753. The command, repeated at a parted server, deleted a kept recording

**Found by** the third outside check. 150 pictures became 0 on both servers.

**The cause.** The command turned the name into an id by a list that was out of date.

**The fix.** The list says whether the other server has it too. If not, the command removes the stream, keeps its recording, and fails with the command that deletes it by id.

**The cost.** One more command while the other server is down.

**The tests** are `repeated_command_deletes_a_kept_recording.py`.
