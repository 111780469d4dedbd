# 1790. A reboot with a slow clock repeated a file

Listed as known issue 1027, and shown by the second outside check of 0.5.0.

**Cause.** After a reboot, only the wall clock gave the position.

**Fix.** The schedule also has a position that has not been passed. It is written 10 s ahead, by a thread of its own.

**Test.** `a_reboot_with_the_clock_set_back_repeats_nothing`, and `reboot_with_a_slow_clock_repeats_a_file.py`.

**Cost.** A small file is replaced every 5 s while a file plays. Release 0.5 takes the new line for damage.
