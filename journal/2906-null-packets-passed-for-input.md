# 2906. Null packets passed for input

Found by the outside check of 0.5.0, among the operator's tools. When a pipe's video gave way to null packets alone, `/readyz` went on saying "live", since any byte counted as input. The origin now says that it is waiting for input, and warns.

Tables and clock references still count, since they are all that lies between the pictures of a slow slide show.

The test is `operator/null_packets_pass_for_input.py`.
