# 1744. A setting that is put back while apart

**Found by** the outside check of 0.5.0, serve 7. One server moved a match to another competition, and the other was later given the old settings. The earlier change held, with no warning. Two edits on one side also hid the warning about the other's.

**Cause.** Only fields that differed from a server's own copy were noted. An edit counted its own server's last edit as proof of having seen the other's.

**Fix.** A request that changes nothing at a lone server can only mean all of its values, so each is an edit. If it changes some, the rest are noted as restated: they overrule nothing, but give a warning if they lose. Making those edits too would undo the promise that changes to different settings both hold.

**Test.** `no_value_that_was_confirmed_apart_gives_way_in_silence`, `setting_put_back_while_apart_is_lost.py` and `second_edit_hides_the_conflict.py`.

**Cost.** Changes to different settings now give warnings until the stream is next added.
