# 292. The kernel's limit follows the cap

**How it showed.** [The limit](286-a-limit-in-the-kernel.md) kept the cap that the origin had at its start. A cap raised tenfold on air would have had honest callers' handshakes dropped, and a lowered one was not protected.
Also, a process that gave itself a name with a line break in it had the script, which runs as root, limit port 22.

**The cause.** The script ran once. It read the ports from `ss -p`, which prints the names of processes as they are, and passed whatever stood in that column to `nft`.

**The fix.** With `follow`, which the origin's unit passes, the script stays in the background and reads the cap once a second, until the server exits or the limit is lifted.
Sockets are matched by inode, and only digits are passed on. The config file is opened without following a link or blocking, and only its first megabyte is read.

**What it cost.** A root shell stays beside the origin. A config file that is a symbolic link gets no limit, and the log says so.

**What is left.** The limit lags a change by about a second. It also [followed a cap that the origin had refused](642-the-kernel-followed-a-refused-cap.md). The units have still not been run under systemd.

**Tests.** `the_units_limit_follows_the_cap_and_takes_nothing_from_the_servers_name`.
