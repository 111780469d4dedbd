"""Many viewers in one building, behind one kernel NAT that does not hairpin."""

import sys
import time
from pathlib import Path

import network
from actors import FPS, in_background
from attacks import require, understood
from match.cast import Tab, serve_page
from match.footage import Feed, film

from . import drill
from .site import within

BUNDLE = Path(__file__).parents[2] / "web/dist"
APPS, BROWSERS, KBPS = 25, 8, 2_000
TAPE_S, SETTLING_S, JUDGED_S = 100, 20, 30
LEAST_PLAYED, MOST_COPIES = 0.99, 5
# A picture that stands still for longer than this has frozen.
FREEZE_S = 0.5
# One app may play a generation this much later than another.
DELAY_SPREAD_S = 8

NAT = """table ip office {
  counter came_in {}
  chain out { type nat hook postrouting priority 100; oifname line masquerade; }
  chain to_router { type filter hook input priority 0; iifname line ct state new drop; }
  chain through { type filter hook forward priority 0; iifname line ip saddr ORIGIN counter name came_in; }
}"""
NO_MDNS = """table inet desk {
  counter mdns {}
  chain out { type filter hook output priority 0; udp dport 5353 counter name mdns drop; }
}"""


def counted(host, family_and_table, counter):
    """In IP bytes."""
    words = network.run(*host.enter, "nft", f"list counter {family_and_table} {counter}").split()
    return int(words[words.index("bytes") + 1])


def dashboard(host):
    """The figures, without labels, of the origin on `host`."""
    fetch = "from urllib.request import urlopen; print(urlopen('http://127.0.0.1:7390/metrics').read().decode())"
    lines = (line.split() for line in network.run(*host.enter, sys.executable, "-c", fetch).splitlines())
    return {words[0].removeprefix("swarmcast_"): float(words[1]) for words in lines if len(words) == 2 and words[0] != "#"}


class Desk:
    """A computer on the office's LAN."""

    def __init__(self, router, number, is_isolated):
        pid, self.enter = network.new_namespace()
        # The site with the player is outside the office.
        self.gateway = router.gateway
        network.run(*router.enter, "ip", "-batch", "-", script=f"""
            link add name desk{number} type veth peer name line gso_max_segs 1 netns {pid}
            link set desk{number} master lan up
            link set desk{number} type bridge_slave isolated {"on" if is_isolated else "off"}""")
        network.run(*self.enter, "ip", "-batch", "-", script=f"""
            link set lo up
            address add 192.168.1.{10 + number}/24 dev line
            link set line up
            route add default via 192.168.1.1""")


class Office:
    def __init__(self, site, cap, apps=APPS, has_mdns=True, is_isolated=False):
        self.router, server = site.host(), site.host()
        self.server = server
        network.run(*self.router.enter, "sh", "-ec", """echo 1 > /proc/sys/net/ipv4/ip_forward
            ip link add lan up type bridge; ip address add 192.168.1.1/24 dev lan""")
        network.run(*self.router.enter, "nft", "-f", "-", script=NAT.replace("ORIGIN", server.address))
        self.desks = [Desk(self.router, number, is_isolated) for number in range(apps + BROWSERS)]
        for desk in [] if has_mdns else self.desks:
            network.run(*desk.enter, "nft", "-f", "-", script=NO_MDNS)

        self.tape = film(TAPE_S, KBPS, 144)
        origin = site.origin(server, "--trust-input-network", source=f"udp://0.0.0.0:{Feed.port(0)}", cap=cap)
        serve_page(BUNDLE, site.folder / "site", origin.read("link"))
        in_background(lambda: Feed([self.tape], [server.address]).roll(time.time()))
        self.apps, self.tabs = [], []
        for desk in self.desks[:apps]:
            self.apps.append(site.viewer(origin.read("link"), desk))
            time.sleep(0.3)
        for desk in self.desks[apps:]:
            self.tabs.append(Tab(desk, site.path("browser"), "office"))
            time.sleep(1)
        understood(within(15, lambda: any(tab.sightings() for tab in self.tabs)) is not None, "no browser played")
        time.sleep(SETTLING_S)

    def judge(self):
        """Requires that everyone plays, and that the dashboard knows it. Returns how many copies of the stream came in, and a summary."""
        began, before = time.time(), counted(self.router, "ip office", "came_in")
        time.sleep(JUDGED_S)
        ended, came_in = time.time(), counted(self.router, "ip office", "came_in") - before
        figures = dashboard(self.server)
        stream_bytes = sum(map(len, self.tape.frames)) * FPS / len(self.tape.frames) * (ended - began)
        apps = shares_played(self.apps, began, ended)
        tabs = [share_moving(tab, began, ended) for tab in self.tabs]
        for tab in self.tabs:
            tab.close()
        copies = came_in / stream_bytes
        worst = [f"the worst {kind} played {min(shares):.1%}" for kind, shares in (("app", apps), ("browser", tabs)) if shares]
        summary = ", ".join([*worst, f"and {copies:.1f} copies came in"])
        short = sum(share < LEAST_PLAYED for share in apps + tabs)
        require(short == 0, f"{short} fell short: {summary}")
        counts = [round(figures[name]) for name in ("viewers", "sampled_viewers", "queued_viewers")]
        summary += "; the dashboard had {} watching, {} sampled and {} queued".format(*counts)
        require(counts == [len(self.desks), len(self.desks), 0], summary)
        return copies, summary

    def require_few_copies(self):
        copies, summary = self.judge()
        understood(copies >= 1, f"the stream did not cross the NAT: {summary}")
        require(copies <= MOST_COPIES, summary)
        return summary


def shares_played(apps, began, ended):
    """Each app's share of the generations that were due in that time."""
    played = [app.events("played") for app in apps]
    number = lambda event: int(event["generation"].rpartition("-")[2])
    numbers = [number(it) for events in played for it in events if began < it["unix_ms"] / 1000 < ended - DELAY_SPREAD_S]
    due = set(range(min(numbers, default=0), max(numbers, default=0) + 1))
    return [len(due & set(map(number, events))) / len(due) for events in played]


def share_moving(tab, began, ended):
    """The share of that time for which a browser's picture was not frozen."""
    first_seen = {frame: at for at, frame, _ in reversed(tab.sightings())}
    times = [began, *sorted(at for at in first_seen.values() if began < at < ended), ended]
    gaps = (later - earlier for earlier, later in zip(times, times[1:]))
    return 1 - sum(gap for gap in gaps if gap > FREEZE_S) / (ended - began)


@drill
def office(site):
    "25 apps and 8 browsers share one NAT. The origin could feed a third of them."
    return Office(site, "25Mbit").require_few_copies()


@drill
def office_of_browsers(site):
    "8 browsers share one NAT, with no app to feed them."
    return Office(site, "25Mbit", apps=0).require_few_copies()


@drill
def office_without_mdns(site):
    "The same 25 apps and 8 browsers, on a LAN that blocks mDNS, so that browsers cannot find each other."
    office = Office(site, "50Mbit", has_mdns=False)
    understood(any(counted(desk, "inet desk", "mdns") for desk in office.desks), "no mDNS was blocked")
    return office.judge()[1]


@drill
def office_with_client_isolation(site):
    "No computer can reach another, as on a guests' Wi-Fi. The cap covers all 33 twice."
    copies, summary = Office(site, "150Mbit", is_isolated=True).judge()
    understood(copies > 0.9 * (APPS + BROWSERS), f"they were not isolated: {summary}")
    return summary
