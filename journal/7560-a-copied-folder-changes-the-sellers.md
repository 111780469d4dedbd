# 7560. A copied folder changed the sellers

**Found by** a tester's check of f94d13b5. An origin came back on a copy of the survivor's folder, with its own unedited file. A dropped seller sold again on both, and one that the survivor had added was refused.

**The cause.** `sellers.json` did not say whose list it held, so the difference between the two origins' lists was counted as an edit.

**The fix.** The file has its writer's role and partner, and the partner's last list. An origin that starts with another role or partner cannot tell which of the two lists was its own. So its list brings no dropped seller back, and drops only those that both lists had. To ignore its list altogether would lose a drop that is made in the same restart as a change of role or partner.

**The tests** are `an_unedited_list_on_a_copy_of_the_others_folder_changes_nothing`, `a_drop_between_runs_counts_even_with_a_new_role_or_partner` and `operator/copied_folder_changes_the_sellers.py`.

**The cost.** In a restart that changes the role or partner, a dropped seller cannot be put back, a standby adds nobody, and a seller that only this origin listed is not dropped until the two meet. A config file that lacks a seller whom both listed still drops that seller, even if it is only old. `settings_differ` shows each.
