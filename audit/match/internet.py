"""Two broadcasts as the internet has them: names, TLS, NAT, two makes of browser, and a bitrate that swings."""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time

import network
from actors import in_background

from .cast import EDGE_PORT, SITE_PORT, Tab, chromium, firefox, serve_page
from .stage import FIRST, JOIN_AT, PARTNER_FLAGS, STANDBY, Match

ORIGINS, EDGE, SITE = ("a.example.org", "b.example.org"), "edge.example.org", "www.example.org"
TRACKER, RELAY_KBPS = "tracker.example.org", 10_000
DISK_MB = 600  # For the input and the log together, with none of the log trimmed.


def certify(folder, names):
    """Makes an authority, a browser's store that trusts it, and one certificate for all the names, with its key."""
    root, server, store = folder / "root.pem", folder / "server.pem", folder / "store"
    store.mkdir(parents=True)
    issue = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 2> /dev/null"
    network.run("sh", "-ec", f"""cd "$0"
        {issue} -subj /CN=audit -keyout root.key -out root.pem
        {issue} -subj /CN=server -keyout server.key -out server.pem -CA root.pem -CAkey root.key \\
            -addext basicConstraints=CA:FALSE -addext subjectAltName={",".join(f"DNS:{it}" for it in names)}
        cat server.key >> server.pem
        certutil -d sql:store -N --empty-password
        certutil -d sql:store -A -t C,, -n audit -i root.pem""", folder)
    return root, store, server


def keep_full(filler, is_over):
    """Takes whatever room the origin makes for itself too, until the event is set."""
    with filler.open("wb", buffering=0) as file:
        while not is_over.is_set():
            with contextlib.suppress(OSError):
                while file.write(bytes(1 << 20)):
                    pass
            time.sleep(0.01)


class Internet(Match):
    """Every viewer with UDP is behind the kernel's NAT, and every other browser is Firefox."""

    length, churn_ends, renditions, visitors, swings = 280, 220, [(2_000, 144)], 0, True

    def __init__(self, programs, folder, seed):
        super().__init__(programs, folder, seed)
        for host in self.homes + self.desks + self.phones:
            host.hide_behind_nat()
        names = dict(zip((*ORIGINS, EDGE), (it.address for it in (*self.studios, self.cache))))
        self.tracker_host, self.relay_host = self.host(), self.host()
        names[TRACKER] = self.tracker_host.address
        network.run("nft", f"add element ip audit servers {{ {', '.join(names.values())} }}")
        names[SITE] = self.cache.gateway
        # Chromium looks a STUN server up with a dot at the end.
        (folder / "hosts").write_text("".join(f"{address} {name} {name}.\n" for name, address in names.items()))
        network.run("mount", "--bind", folder / "hosts", "/etc/hosts")  # This mount namespace is the broadcast's own.
        root, self.authority, self.certificate = certify(folder / "tls", names)
        os.environ["SSL_CERT_FILE"] = str(root)

    def addresses(self, side):
        edge = ["--edge", f"https://{EDGE}:{EDGE_PORT}"] * self.has_edge
        return ["--advertise", ORIGINS[side], "--tls-cert", self.certificate, PARTNER_FLAGS[side], f"{ORIGINS[1 - side]}:7350", *edge]

    def start_edge(self, configuration):
        return super().start_edge(re.sub(r"/etc/letsencrypt/\S+\.pem", str(self.certificate), configuration))

    def start_site(self):
        return serve_page(self.programs.page, self.folder / "site", self.link, self.certificate)

    def open_tab(self, host, role):
        browser = firefox if host in [*self.desks[1::2], *self.offices] else chromium
        url = f"https://{SITE}:{SITE_PORT}/" + "?private" * (role == "private")
        self.tabs.append(Tab(host, self.folder / f"tab{len(self.tabs)}", role, browser, url, self.authority))


class Browsers(Internet):
    """There is no edge, and a third of the audience are browsers, which fail too. In all, 30% of it is struck each minute."""

    homes_kbps, desks_kbps = [3_000, 4_000, 5_000, 6_000, 8_000, 10_000] * 2, [2_000, 3_000, 4_000, 6_000, 8_000, 8_000]
    # More than there is room for. They come in a quiet passage, when there seems to be most.
    phones_kbps = [400] * 30
    has_edge, churn = False, 0.2

    def plan(self):
        super().plan()
        # Each befalls a Chromium, and then a Firefox.
        faults = [("pause", 12), ("cut", 12), ("crash", 3), ("pause", 6), ("cut", 3)]
        for number in range(2 * len(faults)):
            self.at(35 + 20 * number, self.strike_tab, self.desks[-1 - (number + 1) % len(self.desks)], *faults[number // 2])
        for number, phone in enumerate(self.phones):
            self.at(151 + number / 10, self.watch, phone, "crowd")
        self.at(215, self.dismiss_crowd)
        self.at(250.5, self.kill_origin, FIRST, 10, "kept")

    def strike_tab(self, desk, fault, length):
        tab = next(it for it in self.tabs if it.host is desk and not it.stopped)
        if fault == "crash":
            tab.close()
            self.later(length, self.open_tab, desk, "returned")
        else:
            tab.leave(fault)
            self.later(length, tab.come_back, fault)


class Ailing(Internet):
    """Servers that are slow but alive, and disks that fill. Two viewers want no peers, and one has a symmetric NAT."""

    length, first_disk, phones_kbps = 330, "slow", [3_000] * 3

    def __init__(self, programs, folder, seed):
        super().__init__(programs, folder, seed)
        self.late_home.hide_behind_nat(is_symmetric=True)
        # They have only the edge, so they count as offices, though their UDP is not blocked.
        self.private = [self.host(), self.host()]
        self.offices += self.private
        network.run("nft", f"add element ip audit private {{ {', '.join(it.address for it in self.private)} }}")
        for side in FIRST, STANDBY:
            self.data_folder(side).parent.mkdir()
            network.run("mount", "-t", "tmpfs", "-o", f"size={DISK_MB}m", "disk", self.data_folder(side).parent)

    def data_folder(self, side):
        return self.folder / f"disk{side}/data"

    def addresses(self, side):
        return [*super().addresses(side), "--tracker", f"{TRACKER}:7351"]

    def start_server(self, host, role, *flags):
        said = open(self.folder / f"{role}.said", "w")
        self.recorders.append(subprocess.Popen([*host.enter, self.programs.ours, role, *flags], stdout=said, stderr=said, start_new_session=True))
        return self.recorders[-1]

    def plan(self):
        super().plan()
        tracker = self.start_server(self.tracker_host, "tracker", self.link, "--tls-cert", self.certificate, "--no-page")
        ticket = network.run(self.programs.ours, "ticket", "--data", self.data_folder(FIRST), "--key", self.folder / "key", "--relay")
        self.start_server(self.relay_host, "relay", ticket.strip(), "--cap", f"{RELAY_KBPS}kbit")
        self.recorders.append(self.relay_host.tap(self.folder / "relay.tap"))
        self.at(JOIN_AT, self.watch, self.late_home, "symmetric")
        self.at(JOIN_AT, self.watch, self.private[0], "private", ["--peers", "none"])
        self.at(JOIN_AT, self.open_tab, self.private[1], "private")
        self.at(75, self.starve_origin, 15)
        self.at(110, self.slow_origin_uplink, 1_000, 20)
        # Neither of these excuses anything.
        self.at(140, self.relay_host.shape_uplink, 500)
        self.at(160, self.relay_host.shape_uplink, None)
        self.at(160, self.starve, tracker, 20, 2, 0.02)
        self.at(163, self.open_tab, self.desks[-1], "newcomer")
        for phone in self.phones:
            self.at(163, self.watch, phone, "newcomer")
        self.at(195, self.slow_edge, 500, 15)
        self.at(230.5, self.fill_disk)

    def starve(self, process, length, period, running):
        """In each period it may run for only so long."""
        for turn in range(int(length / period)):
            self.later(turn * period, process.send_signal, signal.SIGSTOP)
            self.later((turn + 1) * period - running, process.send_signal, signal.SIGCONT)

    def starve_origin(self, length):
        self.note("slow", "the origin's processor was starved", length)
        # It can no more hear the other origin than if they were parted.
        self.partitions.append((time.time(), time.time() + length))
        self.starve(self.active(), length, 0.5, 0.05)

    def slow_origin_uplink(self, kbps, length):
        studio = self.active().host
        self.note("slow", "the origin's uplink was slow", length)
        studio.shape_uplink(kbps)
        self.later(length, studio.shape_uplink, None)

    def slow_edge(self, kbps, length):
        self.note("edge", "slow", length, [*self.offices, self.late_home])
        self.cache.shape_uplink(kbps)
        self.later(length, self.cache.shape_uplink, None)

    def fill_disk(self):
        """The origin is started again on its full disk, and is then the only one left. Once there is room, it must take over."""
        side = self.active().side
        filler = self.data_folder(side).with_name("filler")
        self.note("takeover", "its disk filled")
        self.active().pin_log()
        is_over = threading.Event()
        filling = in_background(lambda: keep_full(filler, is_over))
        self.later(5, self.kill_origin, side, 0, "full")
        self.later(20, self.pause_origin, self.pair[1 - side], 5)
        self.later(40, lambda: (is_over.set(), filling.join(), filler.unlink()))
        self.later(40, self.kill_origin, side, 0, "freed")
        self.later(65, self.kill_origin, 1 - side, 5, "kept")

    def pause_origin(self, origin, length):
        self.note("outage", "paused, with a standby whose disk was full", length)
        origin.leave("pause")
        self.later(length, origin.come_back, "pause")
