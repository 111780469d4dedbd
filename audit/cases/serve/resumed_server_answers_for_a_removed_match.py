"""The first server is paused. Meanwhile the standby deletes the trial derby and adds the real one. Requests that
reach the first server after all that, just before it resumes, are answered from its old list.

"Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." Control: no pause.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _serve import failed, get, pair, verdict

first, standby = pair("pair", 1, "--hls")


def trial(nth, is_paused):
    old = standby.add("derby", title=f"Trial {nth}", tickets=True)
    time.sleep(1 + nth * 0.137 % 1)
    if is_paused:
        first.pause()
    standby.call("DELETE", f"streams/{old['id']}?recording=delete")
    new = standby.add("derby", title=f"Real {nth}", tickets=True)
    stem = old["id"].split(".")[0]
    questions = {
        "list": lambda: stem in str(first.call("GET", "streams")),
        "ticket": lambda: stem in str(first.call("POST", "tickets", {"stream": "derby"})),
        "status": lambda: first.status("derby").get("title") == old["title"],
        "no such match": lambda: get(first.address, f"/{new['id'].split('.')[0]}/status")[0] == 404,
    }
    with ThreadPoolExecutor(4) as pool:
        answers = {name: pool.submit(it) for name, it in questions.items()}
        time.sleep(0.5)
        first.resume()
    stale = [name for name, it in answers.items() if it.result()]
    print(f"{'paused' if is_paused else 'control'}: stale answers: {stale}")
    time.sleep(2)
    return stale


if any([trial(nth, False) for nth in range(3)]):
    failed("the control got stale answers")
stale = {name for nth in range(14) for name in trial(nth, True)}
verdict(stale, f"stale answers after a pause: {sorted(stale)}")
