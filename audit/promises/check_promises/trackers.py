"""Runs for separate trackers, which admit viewers in the origin's place, and for viewers who can reach no tracker."""

import socket
import subprocess as sp
from pathlib import Path

from judge import decoded, fullest, group, label, moved_within, resumed_within, told
from runs import DECLARED, USUAL, capped, drawn, nearby, pair, run
from sofa import with_tickets
from stage import WORK, Host, Stage, sh


def addressees(record, sender, lo=-1e9, hi=1e9):
    """The addresses that a tapped host sent anything to, other than its kernel's ICMP."""
    sent = record.taps[sender.number]
    return {socket.inet_ntoa(to) for at, _, protocol, to in sent if lo <= at < hi and protocol != socket.IPPROTO_ICMP}


def is_listed(origin, tracker):
    """By the origin's own file, since its log says so only at the next report."""
    fetch = [*origin.enter, "curl", "-sf", "-m", "3", f"http://{origin.ip}:7350/trackers"]
    return f"{tracker.ip}:7351".encode() in sp.run(fetch, capture_output=True, check=True).stdout


def joined_through(promise, record, tracker, lo, hi, when):
    """Every newcomer of that span heard from the tracker, and had a picture in the 30 s that other runs allow."""
    came = [it for it in group(record, "newcomer") if lo <= it.started < hi]
    if not came:
        return promise, None, f"nobody came {when}"
    unheard = [it for it in came if f"198.18.{it.host}.2" not in addressees(record, tracker, hi=it.started + 30)]
    waits = sorted(it.runs[0][0] - it.started if it.runs else float("inf") for it in came)
    return (
        promise,
        not unheard and waits[-1] <= 30,
        f"{len(came)} came {when}, and waited a median {waits[len(waits) // 2]:.1f} s, at worst {waits[-1]:.1f} s; "
        f"the tracker never answered {len(unheard)} {[label(it) for it in unheard[:2]] or ''}",
    )


@run
def trackers(binary, seed):
    """Viewers keep joining a paid stream. A tracker is added, the one in the link is killed, and then the origin."""
    s = Stage(binary, seed, [(120, USUAL)])
    a, b, e, named, added = s.server_host(1), s.server_host(2), Host(3), s.server_host(4), s.server_host(5)
    homes, newcomers = s.make_homes(30, "home"), s.make_homes(36, "newcomer")
    offices = s.make_homes(4, "office", nats="office")
    hidden = s.make_homes(1, "none", (8000, 8000), "open", ["--peers", "none"])[0]
    on_leases, budget = [*offices, hidden], 60000
    s.tap(hidden.host)
    edge = "--edge", f"http://{e.ip}:8080", "--edge-budget", f"{budget}kbit"
    first, _ = pair(s, a, b, 20000, *DECLARED, *edge, "--require-tickets", "--tracker", f"{named.ip}:7351")
    nearby(s, e, [a, b] + [it.host for it in on_leases])
    s.edge(e)

    def start_tracker(host):
        address, key = f"{host.ip}:7351", Path(f"{WORK}/tracker{host.number}.key")
        key.touch(0o600)
        key.write_text(sh(f"{s.binary} tracker-key --data {WORK}/a --for {address}"))
        return s.serve(host, key.stem, "tracker", s.link, "--key", key, "--listen", address, "--cap", "2Mbit")

    tracker = start_tracker(named)
    # Every link is handed out before the second tracker exists, and a home that is killed returns with its own.
    links, watch = {it.host: sh(f"{s.binary} ticket --data {WORK}/a").strip() for it in s.homes}, s.watch
    s.watch = lambda home: watch(home, links[home.host])
    s.join(homes, 5, 8)
    s.join(on_leases, 8, 4)
    s.join(newcomers, 14, 86)
    s.churn(homes, 15, 110)
    s.at(30, start_tracker, added)
    s.until(42 + s.random.uniform(0, 2))
    was_listed, lost = is_listed(a, named), s.now()
    s.kill(tracker)
    while is_listed(a, named) and s.now() < lost + 10:
        s.until(s.now() + 0.05)
    unlisted = s.now() - lost
    counted = s.until(72)
    figure = s.metrics(a).get("viewers", 0)
    killed = s.until(76 + s.random.uniform(0, 2))
    s.kill(first)
    s.until(120)

    r = capped(capped(s.finish(), 20000, a, b), 2000, named, added, promise="P30")
    swarm, leased = group(r, "home", "newcomer"), group(r, "office", "none")
    asked = addressees(r, a, hi=lost) & {it.host.ip for it in on_leases}
    playing = sum(any(counted - 2 < at < counted for at, *_ in it.runs) for it in r.lives)
    strangers = addressees(r, hidden.host) - {it.ip for it in (a, b, e, named, added)}
    most, takeover = fullest(drawn(r), window=10)[0], [(killed - 2, killed + 5)]
    return r, [
        joined_through("P168", r, named, 0, lost - 1, "while the link's tracker lived"),
        ("P168", not asked, f"meanwhile the origin sent to {len(asked)} of {len(on_leases)} viewers who have no peers"),
        ("P170", unlisted <= 2 if was_listed else None, f"that tracker was off the list {unlisted:.2f} s after a kill"),
        *decoded(r, swarm, 0, killed - 8, promise="P3 P33 P170", who="homes, until the takeover,"),
        *decoded(r, leased, 0, killed - 8, promise="P3 P33 P170", who="edge viewers, until the takeover,"),
        joined_through("P169 P178", r, added, lost - 1, killed, "with a link that names only a dead tracker"),
        ("P177", abs(figure - playing) <= playing / 10, f"/metrics had {figure:.0f} viewers, and {playing} played"),
        moved_within("P42", r, swarm, killed, 3.5, "homes, at the takeover"),
        moved_within("P42 P171", r, leased, killed, 5.5, "edge viewers, at the takeover", 40),
        joined_through("P171", r, added, killed, 1e9, "after the origin was killed"),
        *decoded(r, swarm, killed - 8, 1e9, takeover, who="homes, outside 2 s before to 5 s after the takeover,"),
        *decoded(r, leased, killed + 10, promise="P3 P171", who="edge viewers, from 10 s after it,"),
        ("P49 P175", most <= budget, f"the edge's fullest ten seconds held {most / budget:.0%} of its budget"),
        (
            "P87",
            not strangers if group(r, "none")[0].runs else None,
            f"a viewer with no peers sent to {len(strangers)} hosts other than the broadcaster's servers",
        ),
    ]


@run
def tracker_keys(binary, seed):
    """Three trackers serve a paid stream, and one with no key tries. A ticket is shared, and a key is withdrawn."""
    s = Stage(binary, seed, [(70, USUAL)])
    a, hosts, keyless = s.server_host(1), [s.server_host(n) for n in (3, 4, 5)], Host(6)
    homes, friends = s.make_homes(30, "home"), s.make_homes(10, "friend", (3000, 8000), "open cone")
    s.origin(a, 200000, *DECLARED, "--require-tickets")
    nodes = []
    for host in hosts:
        address, key = f"{host.ip}:7351", Path(f"{WORK}/tracker{host.number}.key")
        key.touch(0o600)
        key.write_text(sh(f"{s.binary} tracker-key --data {WORK}/a --for {address}"))
        nodes.append(s.serve(host, key.stem, "tracker", s.link, "--key", key, "--listen", address, "--cap", "2Mbit"))
    s.serve(keyless, "keyless", "tracker", s.link, "--listen", f"{keyless.ip}:7351", "--cap", "2Mbit")
    with_tickets(s, sharing=friends)
    s.join(homes, 6, 6)
    s.join(friends[:8], 14, 8)
    s.join(friends[8:], 40, 1)
    s.churn(homes, 15, 58)
    s.until(26)
    opened, was_listed = s.metrics(a).get("open_trackers", 0), [is_listed(a, it) for it in (*hosts, keyless)]
    s.until(30 + s.random.uniform(0, 2))
    s.kill(nodes[0])
    s.until(50 + s.random.uniform(0, 2))
    sh(f"{s.binary} tracker-key --data {WORK}/a --withdraw {key.read_text().split()[1]} 2>&1")
    withdrawn = listed = s.now()
    while (asked := s.now()) < withdrawn + 10 and is_listed(a, hosts[-1]):
        listed = asked
    s.until(70)

    r = capped(capped(s.finish(), 200000, a), 2000, *hosts, promise="P30")
    stranger, sharing = r.servers[-1], [it for it in group(r, "friend") if it.runs]
    for it in [stranger, *(it for it in group(r, "friend") if not it.runs)]:
        it.may_fail = True
    is_kept_out = was_listed == [True, True, True, False] and bool(told(stranger, "key"))
    return r, [
        ("P172", is_kept_out, f"three with keys and one without were listed: {was_listed}; {stranger.said[-1][1]!r}"),
        ("P172", listed - withdrawn <= 1, f"a tracker was last listed {listed - withdrawn:.2f} s after its key went"),
        (
            "P174",
            len(sharing) == 5 if opened > 1 else None,
            f"{len(sharing)} of 10 played on one ticket, with {opened:.0f} trackers open and then one killed",
        ),
        *decoded(r, group(r, "home"), promise="P3 P33 P170", who="homes"),
    ]


@run
def time_from_peers(binary, seed):
    """Six viewers lose their way to both origins. The standby takes over, and is then killed and started again."""
    s = Stage(binary, seed, [(70, USUAL)])
    a, b = s.server_host(1), s.server_host(2)
    homes, remote = s.make_homes(30, "home", nats="open cone"), s.make_homes(6, "remote", (500, 800), "open cone")
    first, second = pair(s, a, b, 20000, *DECLARED)
    s.join(homes, 3, 5)
    s.join(remote, 9, 2)
    s.churn(homes, 12, 58)
    killed = s.until(26 + s.random.uniform(0, 2))
    s.part([a, b], [it.host for it in remote])
    s.kill(first)
    down = s.until(killed + 18)
    s.kill(second)
    s.origin(b, 20000, *DECLARED, "--standby-for", f"{a.ip}:7350", data="b")
    back = s.now()
    s.until(70)
    r = capped(s.finish(), 20000, a, b)
    # An origin of a pair first listens for the other, so the 5 s count from when it is on air again.
    on_air = min(it.synced for it in r.log if it.synced > back)
    return r, [
        moved_within("P162", r, group(r, "remote"), killed, 3.5, "those who reach no server, at the takeover"),
        resumed_within("P163", r, group(r, "remote"), down, on_air, 5, "the same, after the restart"),
    ]
