"""Runs for `swarmcast serve`: what its API confirms, and many matches under one cap."""

import itertools
import json
import random
import shutil
import subprocess as sp
import time
from pathlib import Path
from types import SimpleNamespace as Bag

from callers import Caller
from inputs import export, stretches
from judge import always, decoded, group, moved_within, told
from league import AUTHORIZED, League
from runs import QUIET, USUAL, WAITING, capped, drawn, nearby, run
from sofa import within_budget
from stage import FPS, WORK, Host, Stage

# A stream only moves on: through the numbers that are its titles, and through these stages.
OPEN, OVER, REMOVED = range(3)
STAGE_AFTER = {"PUT": OPEN, "POST": OVER, "DELETE": REMOVED}


class Clerk(Caller):
    """Takes one new name after another through part of its life, and asks either server. Some steps it repeats."""

    def work(self, league, prefix, until):
        draw, titles = random.Random(f"{self.stage.seed} {prefix}"), itertools.count(1)
        for name in (f"{prefix}x{n}" for n in itertools.count()):
            for method in ["PUT", "PUT", "POST", "PUT", "DELETE"][: draw.choice([2, 3, 4, 5, 5, 5])]:
                body = json.dumps({"title": str(next(titles))}) if method == "PUT" else None
                for side in draw.choices("ab", k=draw.choice([1, 1, 2])):
                    if self.stage.now() > until:
                        return
                    path = f"streams/{name}" + "/end" * (method == "POST")
                    self.move_to(league.hosts[side])
                    call = self.ask(league.url(side, path), method, body, AUTHORIZED, 40)
                    call.side, call.name = side, name
                    time.sleep(draw.uniform(0, 1))

    def watch(self, league, side, until):
        while self.stage.now() < until:
            call = self.ask(league.url(side, "streams"), headers=AUTHORIZED)
            call.side = side
            # A server's first answers are the likeliest to be wrong.
            time.sleep(0.4 if call.status else 0.005)


def confirmed(calls):
    """Each change that was confirmed, with the least that its stream must show from then on."""
    for call in (it for it in calls if it.status in (200, 201)):
        answer, title = json.loads(call.body), int(json.loads(call.request)["title"]) if call.request else 0
        facts = dict(id=answer.get("id"), link=answer.get("link"), on_both=answer["on_standby"])
        yield Bag(name=call.name, side=call.side, got=call.got, title=title, stage=STAGE_AFTER[call.method], **facts)


def forgotten(calls, lists, has_caught_up):
    """The confirmed changes that a later list lacked, though its server had them or should have caught up."""
    changes, removals, lost = list(confirmed(calls)), {}, {}
    for call in (it for it in calls if it.method == "DELETE"):
        removals.setdefault(call.name, call.sent)
    for listing in lists:
        by_id, names = {it["id"]: it for it in listing.streams}, {it["name"] for it in listing.streams}
        for n, change in enumerate(changes):
            if change.got > listing.sent:
                continue
            if not (change.on_both or change.side == listing.side or has_caught_up(listing, change.got)):
                continue
            if change.stage == REMOVED:
                holds = change.id not in by_id if change.id else change.name not in names
            elif shown := by_id.get(change.id):
                is_over = shown["state"] == "over"
                holds = int(shown["title"]) >= change.title and is_over >= change.stage and shown["link"] == change.link
            else:
                holds = removals.get(change.name, 1e9) < listing.got
            if not holds:
                what = f"{change.id or change.name} (title {change.title}, stage {change.stage})"
                when = f"made on {change.side} at {change.got:.1f} s, not on {listing.side} at {listing.sent:.1f} s"
                lost.setdefault(n, f"{what}, {when}")
    return list(lost.values())


def of_match(match, verdicts):
    return [(promise, ok, f"{match.name}: {text}") for promise, ok, text in verdicts]


@run
def api_faults(binary, seed):
    """Clerks change streams on two servers, which are killed, parted, and given old, empty and hanging disks."""
    s = Stage(binary, seed, [(1, QUIET)])
    league = League(s, "--cap", "40Mbit")
    derby, cup = league.add("derby", [(124, USUAL)], bitrate=["2Mbit"]), league.add("cup", [(124, QUIET)])
    homes, fans, latecomers = s.make_homes(20, "home"), s.make_homes(4, "home"), s.make_homes(5, "late")
    clerks, watchers = [Clerk(s, league.hosts["a"]) for _ in range(8)], [Clerk(s, league.hosts[it]) for it in "ab"]
    league.kick_off()
    for match, side in itertools.product(league.matches, "ab"):
        league.keep_publishing(match, side)
    derby.join(homes, 3, 4)
    cup.join(fans, 3, 1)
    cup.join(latecomers, 25, 100)
    derby.churn(homes, 10, 110)
    for n, clerk in enumerate(clerks):
        clerk.start(clerk.work, league, f"c{n}", 112)
    for side, watcher in zip("ab", watchers, strict=True):
        watcher.start(watcher.watch, league, side, 122)

    def soon_after(at):
        return s.until(at + s.random.uniform(0, 1))

    def back_up(side):
        sp.run(["cp", "-a", f"{WORK}/{side}", f"{WORK}/old-{side}"], stderr=sp.DEVNULL)

    def restore(side):
        shutil.rmtree(f"{WORK}/{side}")
        Path(WORK, f"old-{side}").rename(f"{WORK}/{side}")

    soon_after(8), back_up("a")
    soon_after(12), league.kill("a")
    s.until(19)
    is_ended, ended = league.call("b", "POST", "streams/cup/end").status == 200, s.now()
    soon_after(21), league.start("a")
    soon_after(30), league.kill("b", is_reboot=True), shutil.rmtree(f"{WORK}/b")
    soon_after(33), league.start("b")
    soon_after(42), league.kill("a", is_reboot=True), restore("a")
    soon_after(45), league.start("a")
    soon_after(54), s.part([league.hosts["a"]], [league.hosts["b"]])
    mended = soon_after(66)
    s.mend()
    soon_after(78), s.flag(league.servers["a"], "stall")
    hung, freed = s.now(), soon_after(83)
    s.flag(league.servers["a"], "stall", False)
    soon_after(88), back_up("b"), league.kill("a")
    soon_after(95), league.kill("b"), restore("b"), league.start("b")
    soon_after(102), league.kill("b", is_reboot=True)
    rebooted = s.now()
    league.start("b")
    alone_until = soon_after(107)
    league.start("a")
    s.until(123)
    assert s.wait_for(lambda: not any(it.thread.is_alive() for it in clerks + watchers), 45)
    r, of_cup = league.finish()
    capped(r, 40000, *league.hosts.values(), promise="P4 P203")

    calls, asked = [it for clerk in clerks for it in clerk.calls], [it for one in watchers for it in one.calls]
    lists = [it for it in asked if it.status == 200]
    for listing in lists:
        listing.streams = json.loads(listing.body)["streams"]

    def has_caught_up(listing, since):
        meetings = [mended + 10, *(it.started for it in r.servers if it.name[0] == listing.side)]
        return any(since < at < listing.sent for at in meetings) or listing.sent > 118

    changes, lost = list(confirmed(calls)), forgotten(calls, lists, has_caught_up)
    last = [next(it for it in reversed(lists) if it.side == side) for side in "ab"]
    for forgery in {"state": "live"}, {"title": "0"}, {"link": ""}, {"id": ""}:
        forged = Bag(**vars(last[0]) | {"streams": [it | forgery for it in last[0].streams]})
        assert forgotten(calls, [forged], has_caught_up), f"blind to {forgery}"
    final = [{(it["id"], it["title"], it["link"], it["state"] == "over") for it in one.streams} for one in last]
    unsynced = list(confirmed(it for it in calls if it.method == "PUT" and hung < it.sent and it.got < freed))
    repeats = {(it.name, json.loads(it.request)["title"]) for it in calls if it.request and it.sent <= hung}
    early = [it for it in unsynced if (it.side == "a" or it.on_both) and (it.name, str(it.title)) not in repeats]
    waiting = {it.status for it in calls + asked if it.side == "b" and rebooted < it.sent and it.got < alone_until}
    states = {it["state"] for one in lists if one.sent > ended for it in one.streams if it["name"] == "cup"}
    newest, late = max(it.went for it in of_cup.log if it.length), group(of_cup, "late")
    refusals = [it for it in calls + asked if it.status >= 400]
    unexplained = [it for it in refusals if b'"error"' not in it.body]
    unexpected = [
        f"{it.method} on {it.side} at {it.sent:.1f} s: {it.status} {it.body!r}"
        for it in refusals
        if it.status not in (404, 503)
    ]
    return r, [
        (
            "P200 P201 P240 P241",
            not lost,
            f"{len(lost)} of {len(changes)} confirmed changes ({sum(not it.on_both for it in changes)} on one server "
            f"only) were missing from any of {len(lists)} later lists {lost[:3] or ''}",
        ),
        (
            "P240",
            final[0] == final[1] and min(it.sent for it in last) > 118,
            f"at the end they listed {[len(it) for it in final]} streams, and differed in {len(final[0] ^ final[1])}",
        ),
        ("P200", not early, f"{len(early)} new changes were said to be on a server whose disk hung"),
        ("P201 P241", waiting - {0} == {503}, f"rebooted with the other down, a server answered {waiting - {0}}"),
        (
            "P201",
            is_ended and states == {"over"} and newest < ended + 1,
            f"a match that was ended at {ended:.1f} s was then listed as {states}; its last video is of {newest:.1f} s",
        ),
        (
            "P205 P242",
            all(it.code == 0 for it in of_cup.lives) and not any(it.runs for it in late),
            f"its viewers exited with {[it.code for it in group(of_cup, 'home')]}, "
            f"and later ones with {[it.code for it in late]}",
        ),
        (
            "P199",
            not unexplained and not unexpected,
            f"{len(refusals)} of {len(calls + asked)} requests were refused, and {len(unexplained)} not told why "
            f"{unexpected[:3] or ''}",
        ),
        *of_match(cup, always(of_cup)),
    ]


@run
def three_matches(binary, seed):
    """Three paid matches share a cap and an edge. One loses its encoder. In a rush to another, the server is killed."""
    s, cap, budget, length = Stage(binary, seed, [(1, QUIET)]), 50000, 50000, 100
    e = Host(3)
    league = League(s, "--cap", f"{cap}kbit", "--edge", f"http://{e.ip}:8080", "--edge-budget", f"{budget}kbit")
    paid = dict(tickets=True, bitrate=["2Mbit"])
    big, small, other = (
        league.add(name, [(length, USUAL)], competition=competition, **paid)
        for name, competition in (("big", "league"), ("small", "league"), ("other", "cup"))
    )
    audience = {it: s.make_homes(count, "home") for it, count in ((big, 30), (small, 3), (other, 8))}
    offices = {it: s.make_homes(3, "office", nats="office") for it in (big, other)}
    rush = s.make_homes(30, "rush", nats="open cone office")
    (intruder,) = s.make_homes(1, "intruder")
    nearby(s, e, [*league.hosts.values()] + [it.host for it in s.homes if it.host.nat == "office"])

    def sell(match, homes, competition):
        sold = (league.call("b", "POST", "tickets", {"competition": competition}) for _ in homes)
        for home, call in zip(homes, sold, strict=True):
            home.link = f"{match.link}&ticket={json.loads(call.body)['ticket']}"

    def catalogue():
        return [(it["id"], it["settings"]) for it in json.loads(league.call("a", "GET", "streams").body)["streams"]]

    sell(big, audience[big] + offices[big], "league")
    sell(small, audience[small] + rush, "league")
    sell(other, audience[other] + offices[other], "cup")
    sell(other, [intruder], "league")
    before = catalogue()
    refused = [
        league.call("a", "GET", "streams", headers={}),
        league.call("a", "POST", "streams/big/end", headers={"Authorization": "Bearer not-the-token-of-this-run"}),
        league.call("b", "POST", "tickets", {"stream": "big"}, {}),
        league.call("a", "PUT", "streams/big", {"title": "free", "tickets": False}),
        league.call("b", "PUT", "streams/new", {"bitrate": ["fast"]}),
        league.call("a", "DELETE", "streams/big?recording=perhaps"),
    ]
    is_unchanged = catalogue() == before
    s.edge(e)
    encoders = {(it, side): league.encoder(it, side) for it in league.matches for side in "ab"}
    time.sleep(2)
    league.kick_off()
    for side in "ab":
        s.at(4, league.encoder, other, side, True)
    for match, homes in audience.items():
        match.join(homes + offices.get(match, []), 4, 8)
    s.at(10, other.watch, intruder)
    big.churn(audience[big], 15, 86)
    silent = s.until(24 + s.random.uniform(0, 2))
    for side in "ab":
        encoders[other, side].muted.add(0)
    small.join(rush, 46, 10)
    killed = s.until(54 + s.random.uniform(0, 2))
    league.kill("a")
    s.until(length + 1.5)
    for match in league.matches:
        league.call("b", "POST", f"streams/{match.name}/end")
    s.wait_for(lambda: all(it.ended for match in league.matches for it in match.lives), 20)
    league.call("b", "DELETE", "streams/small")
    again = json.loads(league.call("b", "PUT", "streams/small", paid).body)
    records = dict(zip(league.matches, league.finish(), strict=True))
    r = capped(records[big], cap, *league.hosts.values(), promise="P4 P203")

    (stranger,) = group(records[other], "intruder")
    stranger.may_fail = True
    whole = [stretches(it.videos[0], export(s, f"a/streams/{it.name}", f"b/streams/{it.name}")) for it in (big, small)]
    left_out = [it for it in group(records[small], "rush") if not it.runs]
    untold = [it for it in left_out if not told(it, WAITING)]
    played = sum(end - start for one in records.values() for it in one.lives for *_, start, end in it.runs)
    served = sum(it[1] for it in [*r.taps[1], *r.taps[2], *drawn(r)])
    verdicts = [
        ("P26 P283", served < played, f"the servers and the edge sent {served / played:.0%} of what was played"),
        (
            "P199",
            is_unchanged and all(it.status >= 400 and b'"error"' in it.body for it in refused),
            f"no token, a wrong one and bad input gave {[it.status for it in refused]}; unchanged: {is_unchanged}",
        ),
        ("P206", not stranger.runs, f"another competition's ticket was told {stranger.said[-1][1][:70]!r}"),
        ("P132 P202", whole == [[(0, length * FPS)]] * 2, f"an ended match and a removed one exported frames {whole}"),
        (
            "P202",
            again["link"][12:76] != small.link[12:76] and Path(again["recording"]).name != "small",
            f"the next stream of that name has the folder {Path(again['recording']).name}",
        ),
        ("P23 P203", not untold, f"{len(left_out)} of the rush never played, and {len(untold)} were not told to wait"),
        within_budget("P49 P203", r, budget),
        # 1.5 s of silence, 2 s to a keyframe, and the half second that a takeover is also allowed.
        moved_within("P207", records[other], group(records[other], "home"), silent, 4, "a main encoder fell silent"),
    ]
    for match, record in records.items():
        earlier, excused = group(record, "home", "office"), [(killed - 2, killed + 5)]
        foreign = sum(bool(it.wrong) for it in record.lives)
        own = [
            ("P198", not foreign, f"{foreign} of its viewers played anything but this match's pictures"),
            *decoded(record, earlier, 0, 1e9, excused, promise="P3 P203", who="earlier viewers, outside the takeover,"),
            moved_within("P42", record, group(record, "home"), killed, 3.5, "homes, at the takeover"),
        ]
        if match in offices:
            own.append(moved_within("P42", record, group(record, "office"), killed, 5.5, "edge viewers, then", 30))
        verdicts += of_match(match, own + (always(record) if match is not big else []))
    return r, verdicts
