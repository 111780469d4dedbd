"""If the edge is Varnish, and its address is one of --trusted-proxy, any number of HLS players can share one ticket.

The origin then passes over the address that Varnish adds to X-Forwarded-For. It counts plain players as Varnish itself,
and believes a player that sends the header. The control is the same with no --trusted-proxy. It breaks P67, P282 and
P515.
"""

from pathlib import Path

from _kit import (
    BOX,
    EDGE,
    ORIGIN,
    PROCESSES,
    WITH_EDGE,
    Player,
    failed,
    origin,
    origins_ticket,
    path,
    said,
    spawn,
    stop,
    until,
    verdict,
)


def trial(name, flags):
    origin(name, "red", f"{WITH_EDGE} --require-tickets {flags}")
    host, port = ORIGIN.split(":")
    Path(path(name + ".vcl")).write_text(f"""vcl 4.1; backend origin {{ .host = "{host}"; .port = "{port}"; }}
        sub vcl_backend_fetch {{ set bereq.http.Swarmcast-Edge-Key = "{BOX.read(name + "/edge-key").strip()}"; }}""")
    options = f"-F -j none -T none -a {EDGE} -s malloc,64m -f {path(name + '.vcl')} -n {path(name + '-varnish')}"
    spawn("varnish", ["/usr/sbin/varnishd", *options.split()])
    first, shared, own = (origins_ticket(name) for _ in range(3))
    if not until(lambda: Player("11.5.0.1").sees(ticket=first) == "red", 60):
        failed("a buyer cannot watch: " + said("varnish"))
    crowd = [Player(f"11.6.{nth}.1").sees(ticket=shared) for nth in range(20)]
    # One address, whose requests already have the header, as an office's proxy writes it.
    desks = [Player("11.7.0.1", headers={"X-Forwarded-For": f"192.168.1.{nth}"}).sees(ticket=own) for nth in range(8)]
    stop(*PROCESSES)
    return crowd.count("red"), desks.count("403 ticket-shared")


control, trusted = trial("plain", ""), trial("trusted", "--trusted-proxy 11.1.0.0/24")
if control != (5, 0):
    failed(f"the control gave {control}")
print("control: 5 of 20 addresses played on one ticket; 0 of 8 players at one address were told ticket-shared")
verdict(
    trusted != control,
    f"trusted: {trusted[0]} of 20 addresses played; {trusted[1]} of 8 at one address were told ticket-shared",
)
