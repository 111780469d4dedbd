# 2903. A file's link was taken for the name of a player

Found by the outside check of 0.5.0, among the operator's tools. `watch --config FILE --player` failed, since the file's `link` was put just after the flag, whose value is optional. Such words now come last, after `--`.

The test is `the_files_link_is_not_taken_for_the_name_of_a_player`.
