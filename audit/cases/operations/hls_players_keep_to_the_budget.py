#!/usr/bin/env python3
"""More HLS players come to a paid match of `swarmcast serve` than its edge's budget has room for.

Those who are let in must play on through a takeover, within the budget, and be counted and billed. The rest must be
told why. A ticket that expires must stop working, and one must work at only five addresses. It is run again
with two trackers, and no question about a player may then reach an origin. In a third run the budget is full, and
each tracker in turn is killed and comes back. No player may be lost, and the origins must be spared again.
Each is then killed once more, and the other, which has been restarted, must answer for the players.

    python3 hls_players_keep_to_the_budget.py target/release/swarmcast
"""

import http.client
import json
import os
import re
import shutil
import threading
import time
from collections import Counter
from pathlib import Path
from statistics import mean
from urllib.parse import urljoin

from rig import BINARY, PROCESSES, failed, metrics, path, run, said, sh, spawn, stop, verdict, wait_for

PLAYERS = int(os.environ.get("PLAYERS", "60"))
EDGE, BUDGET_MBIT = "11.2.0.1:8080", PLAYERS // 2


class Player(threading.Thread):
    """Fetches every segment as it is listed, until it is refused."""

    def __init__(self, address, ticket):
        super().__init__(daemon=True)
        self.address, self.ticket, self.fetched, self.refusal, self.is_over = address, ticket, {}, None, False
        self.start()

    def get(self, target):
        connection = http.client.HTTPConnection(EDGE, timeout=20, source_address=(self.address, 0))
        connection.request("GET", target)
        reply = connection.getresponse()
        body = reply.read()
        if reply.status == 302:
            return self.get(urljoin(target, reply.headers["Location"]))
        if reply.status != 200:
            raise OSError(f"{reply.status} {body.decode()[:60]} for {target[-20:]}")
        return target, body

    def listed(self, target):
        target, body = self.get(target)
        return [urljoin(target, it) for it in body.decode().splitlines() if not it.startswith("#")]

    def run(self):
        try:
            playlist = self.listed(f"/derby/hls/master.m3u8?ticket={self.ticket}")[0]
            while not self.is_over:
                for segment in self.listed(playlist)[-3:]:
                    if segment not in self.fetched:
                        self.fetched[segment] = time.time(), len(self.get(segment)[1])
                time.sleep(2)
        except OSError as error:
            self.refusal = str(error)

    def last(self):
        return max((at for at, _ in list(self.fetched.values())), default=0)


def start(name, trackers):
    flags = f"--hls --cap 100Mbit --edge http://{EDGE} --edge-budget {BUDGET_MBIT}Mbit"
    flags += f" --api-token {os.urandom(16).hex()}" + "".join(f" --tracker {it}" for it in trackers)

    def serve(nth, more):
        own = f"--listen 11.1.0.{nth}:7350 --input srt://11.1.0.{nth}:9000 --dashboard 127.0.0.1:739{nth}"
        process = spawn(f"{name}{nth}", [BINARY, *f"serve --data {name}{nth} {own} {flags} {more}".split()])
        if not wait_for(lambda: "Dashboard at" in said(f"{name}{nth}"), 20):
            failed(said(f"{name}{nth}"))
        return process

    first = serve(1, "--standby 11.1.0.2:7350")
    serve(2, "--standby-for 11.1.0.1:7350")
    time.sleep(5)
    added = run("stream", "add", "derby", "--tickets", "--bitrate", "600kbit", "--data", f"{name}1", "--json")
    if added.returncode:
        failed(added.stderr)
    for tracker in trackers:
        sh(f"{BINARY} tracker-key --data {name}1 --for {tracker} > {tracker}.key")
        link = Path(path(f"{name}1/link")).read_text().strip()
        spawn(tracker, [BINARY, "tracker", link, "--key", f"{tracker}.key", "--listen", tracker, "--cap", "100Mbit"])
    publish = json.loads(added.stdout)["publish"]
    outputs = "|".join(f"[f=mpegts:onfail=ignore]{publish[it]}" for it in ("main", "standby"))
    spawn("encoder", ["ffmpeg", *"-v error -re -i clip.ts -map 0 -c copy -f tee -use_fifo 1".split(), outputs])
    site = Path(path(f"{name}1/edge-nginx.conf")).read_text()
    site = re.sub(r"/var/(lib|log)/nginx", path(f"{name}1"), site).replace("$uri';", "$uri $upstream_addr';")
    config = f"daemon off; user root; pid {path('pid')}; events {{ worker_connections 4096; }}"
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    temporary = " ".join(f"{it}_temp_path {path(it + '-temp')};" for it in kinds)
    Path(path("nginx.conf")).write_text(f"{config} http {{ log_subrequest on; access_log off; {temporary} {site} }}")
    spawn("nginx", ["/usr/sbin/nginx", "-c", path("nginx.conf"), "-e", "stderr"])
    return first


def trial(name, trackers):
    first = start(name, trackers)
    asks_trackers = bool(trackers)

    def ticket(valid="1h"):
        made = run("stream", "ticket", "derby", "--valid", valid, "--data", f"{name}1", "--json")
        return json.loads(made.stdout)["ticket"]

    def figure(nth, key):
        return metrics(f"127.0.0.1:739{nth}").get(key + '{stream="derby"}', 0)

    tickets, shared = [ticket() for _ in range(PLAYERS)], ticket()
    time.sleep(15)
    brief, began = Player("11.3.0.1", ticket("20s")), time.time()
    friends = [Player(f"11.4.{nth}.1", shared) for nth in range(7)]
    time.sleep(2)
    crowd = [Player(f"11.{5 + nth // 250}.{nth % 250}.1", it) for nth, it in enumerate(tickets) if not time.sleep(0.02)]
    time.sleep(52)
    # Players fetch in step, so one reading of the estimate could be a whole segment out.
    readings = [(time.sleep(0.4) or time.time(), figure(1, "bill_edge_bytes")) for _ in range(20)]
    everyone = [brief, *friends, *crowd]
    playing = [it for it in everyone if not it.refusal]
    if len(playing) < 10:
        failed(f"only {len(playing)} play: {[it.refusal for it in everyone]} {said('nginx')[-2000:]}")
    counted, billed = figure(1, "hls_players"), figure(1, "bill_edge_bytes")
    time.sleep(1.5)  # nginx writes its log once a second.
    reasons = {it.refusal[:27] for it in crowd if it.refusal}
    sharing = sum(not it.refusal for it in friends)
    shutil.copy(path(f"{name}1/swarmcast.log"), path("copy.log"))
    log = [it.split() for it in Path(path("copy.log")).read_text().splitlines()]
    read_from_log = json.loads(run("report", f"{name}1", "--json", "--edge-log", "copy.log").stdout)["edge_bytes"]
    of_log = read_from_log / sum(int(it[2]) for it in log)
    estimated = mean(total / sum(int(it[2]) for it in log if float(it[0]) <= at) for at, total in readings)
    at_origin = [it[4] for it in log if "11.1.0." in "".join(it[5:]) and float(it[0]) > time.time() - 40]
    questions = sum("ask" in it for it in at_origin)
    if asks_trackers and not any(it[1] == "200" and it[-1] in trackers for it in log):
        failed(f"the trackers let nobody in: {[said(it)[-500:] for it in trackers]} {said('nginx')[:500]}")
    stop(first)
    reported = json.loads(run("report", f"{name}1", "--json").stdout)["edge_bytes"]
    time.sleep(6)
    late = [Player(f"11.20.{nth}.1", tickets[-1 - nth]) for nth in range(10)]
    time.sleep(40)
    lost = [it.refusal for it in playing if it.last() < time.time() - 8]
    fetches = [fetch for it in everyone + late for fetch in list(it.fetched.values())]
    windows = [sum(size for at, size in fetches if 0 <= at - began - it < 10) * 8 / 1e7 for it in range(110)]
    # Stopping the servers breaks whatever is being fetched.
    early_refusals = [it.refusal for it in crowd[:10] if it.refusal]
    for it in everyone + late:
        it.is_over = True
    stop(*PROCESSES)
    print(
        f"{name}: {len(playing)} played and {counted:.0f} were counted;"
        f" the bill had {of_log:.1%} of nginx's bytes, and the estimate {estimated:.1%};"
        f" they drew {max(windows):.1f} Mbit/s of {BUDGET_MBIT} at most, and as a rule {windows[45]:.1f};"
        f" the origin had {len(at_origin) / 40:.1f} requests a second, {questions / 40:.1f} about players"
    )
    checks = {
        f"the refusals said {reasons}": reasons == {"503 full: the edge's budget"},
        f"a ticket for 20 s played {brief.last() - began:.0f} s": 10 < brief.last() - began < 24,
        f"its holder was told {brief.refusal}": "ticket-expired" in str(brief.refusal),
        f"{sharing} addresses played on one ticket": sharing == 5,
        f"one was refused while there was room: {early_refusals}": not early_refusals,
        "they were miscounted": counted == len(playing),
        "the bill is not the log's": of_log == 1,
        "the estimate is far out": 0.85 < estimated < 1.15,
        f"after the crash, a report had {reported / billed:.1%} of the bill": 0.99 < reported / billed < 1.1,
        "the budget was passed": max(windows) <= BUDGET_MBIT,
        f"{len(lost)} were lost at the takeover: {set(lost)}": not lost,
        f"the origin had {questions} questions": bool(questions) != asks_trackers,
    }
    return [f"{name}: {fault}" for fault, holds in checks.items() if not holds]


def last_answerers(name):
    log = [it.split() for it in Path(path(f"{name}1/swarmcast.log")).read_text().splitlines()]
    return [it[-1] for it in log if "ask" in it[4] and it[3] != "HIT" and float(it[0]) > time.time() - 12]


def lose_trackers(name, trackers):
    start(name, trackers)
    made = [run("stream", "ticket", "derby", "--data", f"{name}1", "--json") for _ in range(PLAYERS)]
    time.sleep(15)
    crowd = []
    for nth, it in enumerate(made):
        crowd.append(Player(f"11.5.{nth}.1", json.loads(it.stdout)["ticket"]))
        time.sleep(30 / PLAYERS)
    time.sleep(3)
    playing = [it for it in crowd if not it.refusal]
    if not 10 <= len(playing) < PLAYERS - 10:
        failed(f"{len(playing)} play, and the budget should be full")
    for tracker in [it for it in PROCESSES if it.args[1] == "tracker" and it.poll() is None]:
        stop(tracker)
        time.sleep(14)
        spawn("restarted", tracker.args)
        time.sleep(30)
    time.sleep(45)
    lost = [it.refusal for it in playing if it.last() < time.time() - 8]
    counted = metrics("127.0.0.1:7391").get('hls_players{stream="derby"}', 0)
    answerers = last_answerers(name)
    # One that has come back may be a spare. So each must now take the players, when the other is lost.
    is_able = []
    for tracker in [it for it in PROCESSES if it.args[1] == "tracker" and it.poll() is None]:
        stop(tracker)
        time.sleep(35)
        (other,) = set(trackers) - set(tracker.args)
        is_able.append(last_answerers(name).count(other) >= 0.75 * len(playing))
        spawn("restarted", tracker.args)
        time.sleep(30)
    lost_later = sum(it.last() < time.time() - 8 for it in playing) - len(lost)
    for it in crowd:
        it.is_over = True
    stop(*PROCESSES)
    print(f"{name}: {len(playing)} played, {counted:.0f} were counted, and the last answers were {Counter(answerers)}")
    checks = {
        f"{len(lost)} were lost: {set(lost)}": not lost,
        "some play with no lease": counted >= len(playing) - len(lost),
        f"whether each restarted tracker took the players back: {is_able}": is_able == [True, True],
        "an origin still answers for some": bool(answerers) and set(answerers) <= set(trackers),
    }
    return [f"{name}: {fault}" for fault, holds in checks.items() if not holds], lost_later


sh(
    "ffmpeg -v error -f lavfi -i testsrc2=size=160x90:rate=25,noise=alls=30:allf=t -f lavfi -i sine"
    " -t 360 -g 50 -c:v libx264 -preset ultrafast -b:v 500k -maxrate 500k -bufsize 500k -c:a aac clip.ts"
)
TRACKERS = ["11.1.1.1:7350", "11.1.2.1:7350"]
if __name__ == "__main__":
    faults = trial("alone", []) + trial("tracked", TRACKERS) + lose_trackers("lost", TRACKERS)[0]
    verdict(faults, "; ".join(faults) or "players were admitted, counted and kept")
