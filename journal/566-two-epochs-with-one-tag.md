# 566. Two epochs with one tag

**How it showed.** After one restart in 256 on an empty disk, a newcomer could ban an honest neighbour that had not yet heard of the restart.

**The cause.** Packets name their epoch by one byte. An origin avoids the tag of its last epoch, but one with an empty disk does not know it. The neighbour then answered a pull with the old epoch's generation of that number, marked as verified. That contradicted the new epoch's hash, which is the proof of pollution.

**The fix.** Until a parent has sent a manifest of the child's epoch, the child's reports carry 32 more bits of that epoch's nonce. A parent whose own differ sends no packets, and replies with its newest manifest, as it does for another tag. Whichever of the two is behind then catches up.

| Other options | Why not |
|---|---|
| A longer tag in every packet | It costs bytes for ever, and changes the layout. |
| Ban only a parent that has shown our epoch | A polluter would never show it. |

**What it cost.** Six bytes in a child's first reports to each parent. Release 0.3 skips the field, and keeps the fault.

**What is left.** A child no longer sends the field to a parent that has shown its epoch. If that parent moves on, the child would have to miss all its manifests until the new run's numbers reached the old run's.

**Test.** `nobody_is_banned_when_a_restart_on_an_empty_disk_draws_the_old_epochs_tag`.
