# 7510. A new input key was ignored in silence

**Found by** the outside check of 0.7.0, operator. The file `input-key` was replaced on air, and the old key stayed good with no word said.

**The cause.** The file was read once, and was not among those that are watched.

**The fix.** It is watched, and `input_key_changed` says that a restart is needed. Unlike a fixed option in the config file, it holds up no other edit, since whoever replaces a stolen key may be dropping a seller too. The key still changes only at a restart.

**The test** is `a_new_input_key_is_said_to_need_a_restart_and_holds_up_no_other_change`.
