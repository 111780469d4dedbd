"""Runs for HLS players and viewers who rewind, and one that compares the bill with nginx's log."""

import itertools
import json
import math
import re
import shutil
import signal
import struct
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urljoin

from callers import Caller
from commands import command, in_background
from inputs import PICTURE, SOUND, cut, packets
from judge import decoded, fullest, group, moved_within
from runs import BUSY, DECLARED, QUIET, USUAL, capped, drawn, nearby, pair, run
from sealed_ticket import proof
from stage import FPS, WORK, Host, Stage, sh


def new_ticket(s, valid="1h"):
    return sh(f"{s.binary} ticket --data {WORK}/a --valid {valid}").strip().partition("ticket=")[2]


def with_tickets(s, sharing=()):
    """From now on, each home watches with a ticket of its own, but for those who share one."""
    links, watch = {it.host: f"{s.link}&ticket={new_ticket(s)}" for it in s.homes}, s.watch
    links.update({it.host: links[sharing[0].host] for it in sharing})
    s.watch = lambda home: watch(home, links[home.host])


def altered(text, at):
    return text[:at] + ("1" if text[at] == "0" else "0") + text[at + 1 :]


def within_budget(promise, record, budget):
    most, at = fullest(drawn(record), window=10)
    evidence = f"the edge's fullest ten seconds held {most / budget:.0%} of its budget, at {at:.0f} s"
    return promise, most <= budget, evidence


class Television(Caller):
    """Begins three segments back, and fetches each in turn. It stops if it is refused at the start, or with a 403."""

    def __init__(self, stage, host, master, ticket):
        super().__init__(stage, host)
        self.master, self.segments, self.refusal = f"{master}?ticket={ticket}", {}, None

    def play(self):
        call = self.ask(self.master)
        if call.status == 302:
            call = self.ask(urljoin(call.url, call.headers["Location"]))
        if call.status == 200:
            self.playlist = urljoin(call.url, re.search(r"(?m)^[^#\n].*", call.body.decode())[0])
            while (call := self.ask(self.playlist)).status != 403:
                if self.stage.over:
                    return
                if call.status == 200:
                    self.fetch_new(call.body.decode())
                time.sleep(max(0, call.sent + 1 - self.stage.now()))
        self.refusal = call.status, call.body.decode().partition(":")[0][:40]

    def fetch_new(self, playlist):
        listed = listed_in(playlist)
        first = max(self.segments) + 1 if self.segments else max(listed) - 2
        for number in (it for it in listed if it >= first):
            name, is_break = listed[number]
            call = self.ask(urljoin(self.playlist, name))
            if call.status != 200:
                return
            call.is_break, self.segments[number] = is_break, call

    def times(self):
        return [it.got for it in list(self.segments.values())]


def listed_in(playlist):
    """By each segment's number: its address, and whether a discontinuity comes before it."""
    first = int(re.search(r"#EXT-X-MEDIA-SEQUENCE:(\d+)", playlist)[1])
    entries = re.findall(r"((?:#.*\n)+)([^#\n].*)\n", playlist)
    return {first + n: (name, "#EXT-X-DISCONTINUITY\n" in tags) for n, (tags, name) in enumerate(entries)}


def frames_of_segment(video, segment):
    """(First frame, end) if its picture and sound are one stretch of the input, byte for byte. Otherwise None."""
    own = packets(segment, PICTURE, SOUND)
    if not own or len(segment) % 188 or None in (ends := [video.index.get(own[0]), video.index.get(own[-1])]):
        return None
    first, end = video.frame(ends[0]), video.frame(ends[1]) + 1
    return (first, end) if own == packets(cut(video, first, end), PICTURE, SOUND) else None


def judge_segments(video, players):
    bodies = {(number, it.body) for player in players for number, it in player.segments.items()}
    frames = {body: frames_of_segment(video, body) for _, body in bodies}
    wrong, twice = [n for n, body in bodies if not frames[body]], len(bodies) - len(dict(bodies))
    sample = next(body for body, found in frames.items() if found)
    packet = packets(sample, PICTURE)[9]
    assert not any(frames_of_segment(video, sample.replace(packet, it)) for it in (b"", packet[:-8] + bytes(8)))
    steps = {
        ((frames[after.body][0] - frames[before.body][1]) / FPS, after.is_break)
        for player in players
        for before, after in itertools.pairwise(player.segments.values())
        if frames[before.body] and frames[after.body]
    }
    off_key = sum(it[0] % 50 != 0 for it in frames.values() if it)
    return [
        ("P54 P280", not wrong, f"{len(wrong)} of {len(bodies)} segments differ from the input {sorted(wrong) or ''}"),
        ("P280", not twice, f"{twice} numbers stood for more than one segment"),
        (
            "P10 P281",
            all(step == 0 or step > 0 and is_break for step, is_break in steps),
            f"from one segment to the next, as (seconds skipped, marked as a discontinuity): {sorted(steps)}",
        ),
        ("P156", not off_key, f"{off_key} segments did not begin at a keyframe"),
    ]


@run
def televisions(binary, seed):
    """More HLS players come to a paid stream than its edge has room for. The origin is killed, and more come."""
    s, budget = Stage(binary, seed, [(100, USUAL)]), 60000
    a, b, e, outside = s.server_host(1), s.server_host(2), Host(3), Host(6)
    homes, offices = s.make_homes(20, "home"), s.make_homes(3, "office", nats="office")
    edge = "--edge", f"http://{e.ip}:8080", "--edge-budget", f"{budget}kbit"
    first, _ = pair(s, a, b, 30000, *DECLARED, *edge, "--require-tickets", "--hls")
    master, numbers = f"{edge[1]}/hls/master.m3u8", itertools.count(100)
    with_tickets(s)

    def come(at, tickets):
        players = [Television(s, Host(next(numbers)), master, it) for it in tickets]
        for n, player in enumerate(players):
            s.at(at + n / 4, player.start, player.play)
        return players

    strangers = come(14, ["", altered(new_ticket(s), -9), new_ticket(s, "1s")])
    friends, crowd = come(15, [new_ticket(s)] * 7), come(34, [new_ticket(s) for _ in range(24)])
    late, (brief,) = come(68, [new_ticket(s) for _ in range(8)]), come(14, [new_ticket(s, "30s")])
    expiry, everyone = time.time() + 30, [*strangers, *friends, *crowd, *late, brief]
    nearby(s, e, [a, b, outside] + [it.host for it in offices + everyone])
    s.edge(e)
    s.join(homes + offices, 4, 6)
    s.churn(homes, 15, 90)
    s.until(12)
    checks = {}
    in_background(checks, "sound", command, s, outside, "check", f"{s.link}&ticket={new_ticket(s)}", "--json")
    s.until(54)
    payer = next(it for it in friends if it.segments)
    segment = payer.segments[max(payer.segments)].url
    unpaid = [
        re.sub(r"(/p\w{33})[^/]*", r"\1", payer.playlist),
        altered(payer.playlist, payer.playlist.rindex("/") - 9),
        urljoin(master, payer.playlist.rpartition("/")[2]),
        urljoin(master, "stream.m3u8"),
        altered(segment, segment.rindex("/") - 1),
    ]
    unpaid += [it.replace(edge[1], f"http://{a.ip}:7350") for it in unpaid]
    prober = Caller(s, outside)
    prober.start(lambda: [prober.ask(it) for it in unpaid])
    counted, figure = s.now(), s.metrics(a).get("hls_players")
    s.wait_for(lambda: not prober.thread.is_alive(), 10)
    killed = s.until(60 + s.random.uniform(0, 2))
    s.kill(first)
    s.until(100)
    r = capped(s.finish(), 30000, a, b, promise="P4 P54")

    playing = [it for it in everyone if any(counted - 6 < at < counted for at in it.times())]
    waits = [max(y - x for x, y in itertools.pairwise([*it.times(), r.end]) if y > killed) for it in playing]
    lost = [it.refusal for it in playing if it.times()[-1] < r.end - 8]
    breaks = {sum(call.is_break for call in it.segments.values()) for it in playing}
    reasons = Counter(it.refusal for it in crowd + late if it.refusal)
    words, answers = [it.refusal for it in strangers], [it.status for it in prober.calls]
    shared, overstayed = [it.refusal for it in friends if it.refusal], max(brief.times(), default=0) + r.began - expiry
    report = json.loads(checks["sound"][1].splitlines()[0])["checks"]
    tested = [it["outcome"] for it in report if "hls" in json.dumps(it).lower()]
    return r, [
        *judge_segments(s.videos[0], everyone),
        (
            "P54 P246",
            words == [(403, f"ticket-{it}") for it in ("missing", "invalid", "expired")],
            f"players with no ticket, an altered one and an expired one were told {words}",
        ),
        ("P246", set(answers) <= {403, 404}, f"a payer's addresses, without its ticket or secret, gave {answers}"),
        ("P246", bool(tested) and "failed" not in tested, f"check's steps for HLS: {tested}"),
        ("P67 P282", shared == [(403, "ticket-shared")] * 2, f"of seven with one ticket, the refusals were {shared}"),
        (
            "P282",
            brief.refusal == (403, "ticket-expired") and -4 < overstayed < 12,
            f"a player had its last segment {overstayed:.1f} s after its ticket expired, and was told {brief.refusal}",
        ),
        ("P247", set(reasons) == {(503, "full")} if reasons else None, f"the crowd's refusals: {dict(reasons)}"),
        ("P54 P247", not lost, f"{len(lost)} of {len(playing)} players were lost at the takeover {lost or ''}"),
        ("P281", breaks == {0}, f"they saw {breaks} discontinuities"),
        # The takeover's 5 s, and a segment on each side of it.
        ("P281", max(waits) < 9, f"they waited up to {max(waits):.1f} s for a segment"),
        ("P248", figure == len(playing), f"/metrics had {figure} players, and {len(playing)} played"),
        within_budget("P49 P247", r, budget),
        *decoded(r, r.lives, 0, killed - 8, promise="P3 P4", who="our own viewers, as the players came,"),
        moved_within("P42", r, group(r, "home"), killed, 3.5, "homes, at the takeover"),
        moved_within("P42 P50", r, group(r, "office"), killed, 5.5, "edge viewers, at the takeover", 30),
    ]


class Rewinder(Caller):
    """Plays from a date on, at the video's own pace and 6 s ahead, by the rules of docs/spec/rewind.md."""

    def __init__(self, stage, host, origins, edge, ticket):
        super().__init__(stage, host)
        self.origins, self.edge, self.ticket = [f"http://{it.ip}:7350" for it in origins], edge, ticket
        self.objects, self.is_stopped = [], False

    def lease(self, query):
        if self.ticket:
            query += "&proof=" + proof(self.ticket, bytes.fromhex(self.stage.link[12:76]), query)
        call = self.ask(f"{self.origins[0]}/rewind/lease?{query}", timeout=4)
        if call.status in (0, 404):
            self.origins.reverse()
        return call

    def play(self, date_ms, speed=1):
        place, due = f"at={date_ms}", self.stage.now() - 6
        while not self.is_stopped and not self.stage.over:
            asked = self.lease(f"{place}&rendition=0")
            lease = json.loads(asked.body) if asked.status == 200 else {"objects": [], "is_over": False}
            if lease["is_over"] and not lease["objects"]:
                return
            for path, length in lease["objects"]:
                source = self.edge if lease["from"] == "edge" else self.origins[0]
                if not (call := self.fetch(source + path, asked.sent + lease["lasts_ms"] / 1000)):
                    break
                epoch, first, count = named_by(path)
                call.length, place = length, f"after={epoch}/0/{first + count - 1}"
                due += length / (125 * USUAL * speed)
                self.objects.append(call)
            time.sleep(max(0 if lease["objects"] else 1, due - self.stage.now()))

    def fetch(self, url, deadline):
        while self.stage.now() < deadline:
            if (call := self.ask(url, timeout=6)).status not in (429, 503):
                return call if call.status == 200 else None
            time.sleep(0.3)


def named_by(path):
    epoch, first, count = re.search(r"/rewind/(\d+-\w{16})/0/(\d+)-(\d+)-", path).groups()
    return epoch, int(first), int(count)


def generations_in(video, signed, path, body):
    """The log's entries for an object, if it holds just those that its path names, with the input's bytes."""
    epoch, first, count = named_by(path)
    found = []
    for seq in range(first, first + count):
        at = 2 + body[1] if len(body) > 1 and body[0] & 0x10 else 1
        # A path names the epoch, in which two terms may each have a generation at one place.
        entry = signed.get((f"{epoch:0>29}-{seq:010}", body[at + 28 : at + 60].hex()))
        if not entry or len(body) < at + 124:
            return None
        blocks = max(1, math.ceil(entry.length / (1099 if body[0] & 0x20 else 1175)))
        content = video.bytes[entry.offset : entry.offset + entry.length] + bytes(-entry.length % blocks)
        manifest = *struct.unpack(">I6xH", body[at + 13 : at + 25]), body[at + 28 : at + 60].hex()
        if manifest != (seq, entry.length, entry.hash) or not body.startswith(content, at + 124):
            return None
        found.append(entry)
        body = body[at + 124 + len(content) :]
    return None if body else found


def judge_objects(video, record, viewers):
    """The verdicts, and each viewer's generations in the order that it got them."""
    signed = {(it.place, it.hash): it for it in record.log if it.is_signed and it.is_input}
    fetched = [it for viewer in viewers for it in viewer.objects]
    held = {key: generations_in(video, signed, *key) for key in {(it.url, it.body) for it in fetched}}
    wrong = [it.url for it in fetched if not held[it.url, it.body] or not it.length == len(it.body) <= 152000]
    early = sum(it.got < entry.synced for it in fetched for entry in held[it.url, it.body] or [])
    path, body = fetched[0].url, fetched[0].body
    assert not any(generations_in(video, signed, path, it) for it in (body[:-1], body[:999] + bytes(8) + body[1007:]))
    return [
        ("P261", not wrong, f"{len(wrong)} of {len(fetched)} old objects differ from the input {wrong[:2] or ''}"),
        ("P5 P261", not early, f"{early} old generations were served before their sync returned"),
    ], {viewer: [entry for it in viewer.objects for entry in held[it.url, it.body] or []] for viewer in viewers}


def jumps(entries):
    """Where one generation does not follow the last in the input, as (seconds into the video, seconds skipped)."""
    pairs = itertools.pairwise(it for it in entries if it.length)
    apart = [(x, y) for x, y in pairs if abs(y.offset - x.offset - x.length) > 3 * 188]
    return [(round(x.went, 1), round(y.went - x.went, 1)) for x, y in apart]


@run
def rewinders(binary, seed):
    """A third of a paid stream's audience seeks at once. The origin is lost with its disk. Then comes the replay."""
    s, budget = Stage(binary, seed, [(20, USUAL), (10, QUIET), (60, USUAL)]), 100000
    a, b, e = s.server_host(1), s.server_host(2), Host(3)
    homes, offices = s.make_homes(28, "home"), s.make_homes(4, "office", nats="office")
    edge = "--edge", f"http://{e.ip}:8080", "--edge-budget", f"{budget}kbit"
    flags = *DECLARED, *edge, "--require-tickets", "--rewind", "1h"
    first, second = pair(s, a, b, 60000, *flags)
    with_tickets(s)
    tickets = ["", altered(new_ticket(s), -9), new_ticket(s, "1s"), *(new_ticket(s) for _ in range(17))]
    everyone = [Rewinder(s, Host(100 + n), [a, b], edge[1], it) for n, it in enumerate(tickets)]
    strangers, (latecomer, *seekers) = everyone[:3], everyone[3:]
    nearby(s, e, [a, b] + [it.host for it in offices + everyone])
    nearby(s, a, [b])
    s.edge(e)
    s.join(homes + offices, 4, 6)
    s.churn(homes, 15, 76)
    s.until(30)
    for it in strangers:
        it.start(it.lease, "at=0&rendition=0")
    for it in seekers:
        it.start(it.play, round(1000 * (s.began + s.random.uniform(0, 20))))
    killed = s.until(56 + s.random.uniform(0, 2))
    s.kill(first)
    shutil.rmtree(f"{WORK}/a/log")
    Path(WORK, "a/log").mkdir()
    ended = s.until(s.length + 0.1)
    for it in seekers:
        it.is_stopped = True
    second.pipes[0].close()
    s.until(ended + 10)
    latecomer.start(latecomer.play, 0, 8)
    s.wait_for(lambda: not latecomer.thread.is_alive(), 45)
    r = capped(s.finish(), 60000, a, b, promise="P4 P264")

    verdicts, got = judge_objects(s.videos[0], r, [latecomer, *seekers])
    words = [(call.status, call.body.decode()) for it in strangers for call in it.calls]
    refused = [(403, f'{{"ticket":"{it}"}}') for it in ("missing", "invalid", "expired")]
    skips = sorted({jump for entries in got.values() for jump in jumps(entries)})
    before, after = (
        sum(any(lo < call.got < hi for call in it.objects) for it in seekers)
        for lo, hi in ((30, killed), (killed + 5, ended))
    )
    replayed, live = {it.number for it in got[latecomer]}, [it for it in r.log if it.length and it.synced < 1e9]
    missing = sorted(round(it.went, 1) for it in live if it.number not in replayed)
    takeover = [(killed - 2, killed + 5)]
    return r, [
        *verdicts,
        ("P265", words == refused, f"with no ticket, an altered one and an expired one, a lease gave {words}"),
        (
            "P260 P266",
            all(killed - 2 < at < killed and 0 < length < 7 for at, length in skips),
            f"with the origin killed at {killed:.1f} s, old video jumped (at, by) {skips}",
        ),
        ("P266", after >= before if before else None, f"{before} of 16 had old video, and {after} after the takeover"),
        (
            "P266 P267",
            bool(replayed) and all(killed - 2 < it < killed + 0.1 for it in missing),
            f"the replay lacked {len(missing)} of {len(live)} generations, made at {missing[:1] + missing[-1:]} s",
        ),
        within_budget("P49 P264", r, budget),
        *decoded(r, r.lives, 0, 1e9, takeover, promise="P3 P264", who="live viewers, outside the takeover,"),
        moved_within("P42", r, group(r, "home"), killed, 3.5, "homes, at the takeover"),
    ]


@run
def bill(binary, seed):
    """Viewers with no UDP come and go on an edge with no budget. The origin is killed, and later stopped."""
    s = Stage(binary, seed, [(30, USUAL), (14, QUIET), (16, BUSY), (40, USUAL)])
    a, e = s.server_host(1), Host(3)
    homes, offices = s.make_homes(12, "home", nats="open cone"), s.make_homes(20, "office", nats="office")
    flags = *DECLARED, "--edge", f"http://{e.ip}:8080", "--edge-budget", "unlimited"
    origin = s.origin(a, 20000, *flags)
    nearby(s, e, [a] + [it.host for it in offices])
    site = Path(WORK, "a/edge-nginx.conf")
    site.write_text(site.read_text().replace("$uri';", "$uri $remote_addr';"))
    s.edge(e)
    s.join(homes, 3, 4)
    s.join(offices, 5, 15)
    s.churn(homes, 15, 86)
    for at, office in zip((30, 55, 85), offices, strict=False):
        s.at(at, lambda it: s.kill(it.life, signal.SIGINT), office)

    def report(flags=""):
        return json.loads(sh(f"{s.binary} report {WORK}/a --json {flags}"))

    totals, outages = [], []
    for at, how in (40, signal.SIGKILL), (70, signal.SIGTERM):
        down = s.until(at + s.random.uniform(0, 2))
        totals.append(report()["edge_bytes"])
        s.kill(origin, how)
        origin = s.origin(a, 20000, *flags)
        outages.append((down - 8, s.now() + 10))
        s.until(s.now() + 6)
        totals.append(report()["edge_bytes"])
    s.until(s.length + 0.1)
    origin.pipes[0].close()
    s.wait_for(lambda: origin.ended, 25)
    r = capped(s.finish(), 20000, a)

    billed = report(f"--edge-log {WORK}/nginx/swarmcast.log")
    log = [it.split() for it in Path(WORK, "nginx/swarmcast.log").read_text().splitlines()]
    of_bytes, of_requests = billed["edge_bytes"] / sum(int(it[2]) for it in log), billed["edge_requests"] / len(log)
    default = report()
    by_default = default["edge_bytes"] / sum(int(it[2]) for it in log), default["edge_requests"] / len(log)
    calm = Counter(it[-1] for it in log if 25 <= float(it[0]) - r.began < 40)
    limited, left_out = sum(it[1] == "429" for it in log), sum(not it.runs for it in group(r, "office"))
    return r, [
        (
            "P192",
            of_bytes == of_requests == 1,
            f"the bill had {of_bytes:.1%} of nginx's bytes, and {of_requests:.1%} of its {len(log)} requests",
        ),
        (
            "P192",
            all(abs(it - 1) <= 0.03 for it in by_default),
            "the default bill had {:.1%} of the bytes, and {:.1%} of the requests".format(*by_default),
        ),
        ("P192", totals == sorted(totals), f"around each restart it had {[round(it / 1e6) for it in totals]} MB"),
        # A span's two ends may each cut through a request.
        ("P189", max(calm.values()) <= 2 * 15 + 2, f"in a calm 15 s a viewer made up to {max(calm.values())} requests"),
        ("P191", not limited and not left_out, f"nginx refused {limited} requests; {left_out} viewers never played"),
        *decoded(r, r.lives, 0, 1e9, outages, who="viewers, outside the restarts,"),
    ]
