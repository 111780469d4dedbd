"""While one origin is down, a newcomer gets nginx's 502 page if one connection to the other is lost, or if both are
down. It must be let in, or told why not (P247).

The control is a newcomer just before the connection is lost.
"""

import time

from _hls import Feed, Site, clip, failed, get, sh, verdict

site = Site("site", "--hls")
for machine in "AB":
    site.start(machine)
site.nginx()
Feed(clip(60), site.inputs()).until(8)
site.kill("A")
time.sleep(8)


def join(nth):
    status, body, _ = get(site.edge + "/hls/master.m3u8", site.address(nth))
    return status, body.partition(b":")[0].partition(b"\n")[0].decode()


if (control := join(1)) != (200, "#EXTM3U"):
    failed(f"after the takeover, a newcomer got {control}")
time.sleep(4)  # nginx keeps no connection for this long.
# A join opens one to ask for a quick answer, and then another. Neither gets through, in either of its two tries.
sh(f"""{site.enter["B"]} nft -f - <<'END'
table ip lose {{
    set lost {{ type inet_service; flags dynamic; size 2; }}
    chain in {{
        type filter hook input priority 0;
        ip saddr 11.{site.n}.0.1 tcp dport 7350 tcp flags syn add @lost {{ tcp sport }} drop;
    }}
}}
END""")
after_loss = join(2)
site.kill("B")
with_none = join(3)
verdict(
    (after_loss, with_none) != (control, (503, "busy")),
    f"after a lost connection a newcomer got {after_loss}, and with no origin {with_none}",
)
