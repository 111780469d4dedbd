# 1043. The origin sets the kernel's limit itself

**The problem.** Only [a limit in the kernel](286-a-limit-in-the-kernel.md) holds a pulse of SYNs, and only the systemd units set one. The guide's first command runs as root, and had none.

| Option | Why, or why not |
|---|---|
| Run the units' script | It may not be installed. It has one table for all origins of a machine, and a killed origin would leave that behind. |
| Speak netlink | It needs a library, or a rule assembled by hand, for what one line of `nft` says. |
| Give the service `CAP_NET_ADMIN`, and drop the script | A program that faces the internet could then rewrite the firewall. |
| **Keep `nft -i` as a child, with a table that has `flags owner`** | Chosen. The child ends when its pipe closes, and the kernel drops the table with it, even after `SIGKILL`. |

The rule is the script's, for the origin's own addresses and TCP ports, and follows the cap. At 1 Gbit/s it allows 833,334 replies a second and 10,426 at once.
An origin that cannot set it warns after 3 s, and says so in `/status`, so that `check --strict` fails. A service cannot read the kernel's rules, so the script now leaves its process id in `/run`.

`syn_pulses_with_no_kernel_limit.py`, one run each, at a cap of 6 Mbit/s and about 270,000 SYNs a second, on a busy machine:

| | Most replies to a pulse | Fullest second | Pulses over the cap |
|---|---|---|---|
| 0.4.0 | 1,795 | 102.1% | 1 of 12 |
| Now | 205 | 95.2% | 0 of 12 |

**What it costs.** One idle process, which two rigs would have taken for the origin's ffmpeg. If it is killed, the limit goes and the origin warns. During a flood, honest callers' handshakes share the limit with it, as they did under systemd.
Tests run with privilege in their namespaces, so the audit's floods met the limit too, [until they were kept from it](1048-origins-that-lack-a-certificate-or-a-privilege.md#floods).

**What is left.** A tracker that is started by hand neither sets a limit nor warns.
