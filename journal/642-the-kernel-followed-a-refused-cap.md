# 642. The kernel's limit followed a cap that was refused

**How it showed.** By reading. With `12kbit` typed for `12Mbit` on air, the origin refused the change and said that the old settings stayed. But [the kernel's limit](292-the-kernels-limit-follows-the-cap.md) fell to 11 segments a second,
for all the handshakes of browsers and the acknowledgements to an RTMP encoder. A raised cap in a file that was refused for another mistake would have loosened the limit.

**The cause.** The script read the config file, which says what was asked for.

**The fix.** The origin writes the cap that is in force to `cap.toml` in its data folder, and its unit has the script follow that. The config file may therefore be a symbolic link again.

**What it cost.** One more small file. The units have still not been run under systemd.

**Tests.** `the_kernels_limit_is_given_only_caps_that_the_origin_has_accepted`, which reads the file's name from the unit.
