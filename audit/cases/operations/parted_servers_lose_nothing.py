"""Two servers take requests while they are parted, paused and killed, and come back with old or empty disks.

After each round both must list exactly what was confirmed: every stream with its link, its latest
settings and its folder, and no ended match on air again.

    parted_servers_lose_nothing.py SWARMCAST [SEED]
"""

import http.client
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

from rig import BINARY, failed, path, said, sh, spawn, stop, verdict, wait_for

TOKEN = "0123456789abcdef0123456789abcdef"
ADDRESSES, OTHER = {"a": "11.1.0.1", "b": "11.2.0.1"}, {"a": "b", "b": "a"}
NAMES, ROUNDS, REQUESTS = ["derby", "cup", "final"], 12, 14
SEED = int(sys.argv[2]) if sys.argv[2:] else random.randrange(1 << 20)
dice, servers, faults = random.Random(SEED), {}, []
# What has been confirmed of each stream, by its link.
confirmed = {}


def start(name):
    role = ["--standby" if name == "a" else "--standby-for", f"{ADDRESSES[OTHER[name]]}:7350"]
    flags = f"--listen {ADDRESSES[name]}:7350 --input srt://{ADDRESSES[name]}:9000 --dashboard 127.0.0.1:0 --cap 40Mbit"
    servers[name] = spawn(name, [BINARY, "serve", "--data", name, "--api-token", TOKEN, *flags.split(), *role])


def call(server, method, target, body=None):
    connection = http.client.HTTPConnection(ADDRESSES[server], 7350, timeout=30, source_address=("127.0.0.1", 0))
    try:
        connection.request(method, f"/api/{target}", body and json.dumps(body), {"Authorization": f"Bearer {TOKEN}"})
        reply = connection.getresponse()
        return reply.status, json.loads(reply.read())
    except (OSError, ValueError):
        return 0, {}


def await_answer(server):
    if not wait_for(lambda: call(server, "GET", "streams")[0] == 200, 40):
        failed(f"{server} never answered: {said(server)[-2000:]}")


def request(server):
    name, kind = dice.choice(NAMES), dice.choice(["title", "title", "public", "end", "keep", "delete"])
    seen = [it for it in call(server, "GET", "streams")[1]["streams"] if it["name"] == name]
    if kind in ("title", "public"):
        settings = call(server, "GET", f"streams/{name}")[1].get("settings", {"title": None, "public": True})
        change = {kind: f"title {dice.random()}" if kind == "title" else not settings["public"]}
        status, answer = call(server, "PUT", f"streams/{name}", {**settings, **change})
        if status == 201 and answer["link"] in confirmed:
            faults.append(f"a new {name} has an earlier one's keys")
        new = {**settings, "stage": 0, "folder": answer["recording"].split("/", 1)[1]}
        confirmed.setdefault(answer["link"], new).update(change)
        return
    targets = {it["id"]: [it] for it in seen} if kind == "delete" else {name: seen}
    method, ending = ("POST", "/end") if kind == "end" else ("DELETE", f"?recording={kind}")
    for target, meant in targets.items():
        if not meant or call(server, method, f"streams/{target}{ending}")[0] != 200:
            continue
        for stream in (confirmed[it["link"]] for it in meant):
            stream["stage"] = max(stream["stage"], 1 + ["end", "keep", "delete"].index(kind))


def compare(server, when):
    await_answer(server)
    streams = call(server, "GET", "streams")[1]["streams"]
    given = {it["link"]: (it["state"] == "over", it["settings"]["title"], it["settings"]["public"]) for it in streams}
    listed = {link: it for link, it in confirmed.items() if it["stage"] < 2}
    wanted = {link: (it["stage"] == 1, it["title"], it["public"]) for link, it in listed.items()}
    for link in sorted(given.keys() | wanted.keys()):
        if given.get(link) != wanted.get(link):
            faults.append(f"{when}, {server} has {given.get(link)} for {wanted.get(link)}")
    folders = [f"{server}/{it['folder']}" for it in listed.values() if it["stage"] == 0]
    faults.extend(f"{when}, {it} is gone" for it in folders if not os.path.exists(path(it)))


def part():
    pair = "{ " + ", ".join(ADDRESSES.values()) + " }"
    rule = f"ip saddr {pair} ip daddr {pair} tcp dport 7350 reject with tcp reset"
    sh(f"nft 'table ip parted {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}'")
    # A call that was under way has ended by then.
    time.sleep(0.3)


def a_round(fault, victim):
    part()
    snapshot = Path(path(f"{victim}/streams.json")).read_bytes()
    for _ in range(REQUESTS):
        request(dice.choice("ab"))
    if fault == "a rollback while alone":
        time.sleep(3.5)
        stop(servers[victim])
        Path(path(f"{victim}/streams.json")).write_bytes(snapshot)
        start(victim)
        await_answer(victim)
    if fault == "a reboot while alone":
        stop(servers[victim])
        sh("rm -f /dev/shm/*")
        start(victim)
        if wait_for(lambda: call(victim, "GET", "streams")[0] == 200, 3):
            faults.append(f"{victim} answered from a disk that it could not know to be current")
    if fault == "a pause":
        servers[victim].send_signal(signal.SIGSTOP)
    sh("nft delete table ip parted")
    if fault == "a pause":
        request(OTHER[victim])
        servers[victim].send_signal(signal.SIGCONT)
    if not wait_for(lambda: sh("cat a/streams.json") == sh("cat b/streams.json"), 40):
        faults.append(f"after {fault}, the servers never agreed")
    if fault in ("an old disk", "an empty disk"):
        stop(servers[victim])
        Path(path(f"{victim}/streams.json")).write_bytes(snapshot)
        if fault == "an empty disk":
            sh(f"rm -r {victim}")
        start(victim)
    for server in (victim, OTHER[victim]):
        compare(server, f"after {fault}")


os.environ["PATH"] += ":/usr/sbin:/sbin"
sh("mount -t tmpfs tmpfs /dev/shm")
print(f"seed {SEED}", flush=True)
for step in (start, await_answer):
    step("a"), step("b")
FAULTS = ["a partition", "a rollback while alone", "a reboot while alone", "a pause", "an old disk", "an empty disk"]
for nth in range(ROUNDS):
    if not faults:
        a_round(FAULTS[nth // 2], "ab"[nth % 2])
verdict(faults, "; ".join(faults[:5]) or f"{len(confirmed)} streams are as they were confirmed, on both servers")
