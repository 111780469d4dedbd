# 286. A limit in the kernel

**How it showed.** Pulses of 160,000 to 520,000 SYNs a second put a busy origin over a cap of 6 Mbit/s in 21 of 36 pulses, the worst at 113%.

**The cause.** The kernel answers a flood until our next tick notices it. A socket filter keeps no state, so it cannot count, and no process without privilege can set a limit that does.

**The fix.** `deploy/swarmcast-limit-replies` adds one nftables rule for the ports that a server listens on. Segments of up to 80 bytes may take about 40% of the cap, and 0.5% of it at once.
The server notices a flood within a few ticks, so what gets out before then fits the 2% that it leaves unused. The units for an origin and a tracker run the script as root after they start, and again to lift the rule.
The origin can write to its own config file, so the script takes only a number from it.

In one run with the limit, 12 pulses of 365,000 SYNs a second drew at most 127 replies each, and the fullest second held 96.0%.

**What it cost.** The units now run a script as root, and take half a second longer to report that they have started. The `.deb` recommends nftables and iproute2.

**What is left.** A server that is started by hand or in a container has no such limit unless the script is run for it. At first the rule did not [follow a cap that was changed on air](292-the-kernels-limit-follows-the-cap.md).
The script has been tried in network namespaces, and the units have not been run under systemd.

**Tests.** `the_units_limit_holds_a_pulse_of_syns_that_nothing_else_has_noticed`. `audit/cases/security/syn_pulses_exceed_the_cap.py` now installs the limit, and shows it with the real program.
