"""`swarmcast check --no-peers` must send nothing to another viewer. The control is a plain `check`, which does."""

import re
import time

from _common import Origin, Viewer, check, failed, sh, verdict

origin = Origin("origin", "--cap", "20Mbit", "--listen", "11.1.0.1:7350")
for nth in range(4):
    Viewer(f"viewer{nth}", origin.link, "--listen", f"11.5.{nth}.1:5000")
time.sleep(5)


def packets_to_viewers(*flags):
    sh("nft add table ip count; nft flush table ip count")
    sh("nft add chain ip count out '{ type filter hook output priority 0; }'")
    sh("nft add rule ip count out udp dport 5000 udp sport != '{ 5000, 7350 }' counter")
    status, findings = check(origin.link, *flags)
    if status:
        failed(f"check found {findings}")
    return int(re.search(r"packets (\d+)", sh("nft list table ip count"))[1])


private, control = packets_to_viewers("--no-peers"), packets_to_viewers()
if not control:
    failed("a plain check called no viewer")
verdict(private, f"it sent {private} packets to other viewers, against {control}")
