"""`swarmcast report DATA` for a server of several matches (P192, P465).

- A link such as `streams/latest`, or a copy such as `streams/derby.bak`, is billed as another match.
- The price changes between two matches. All are then priced as whichever folder the disk lists first: so neither each
  at its own price, nor all at the server's.
- A server of a pair returns on an empty disk, and catches up. Its API has every match's bill, and `report` of the two
  folders silently lacks those that had ended.

Control: `report` agrees with the API before any of that.
"""

import json
import time

from _serve import Viewer, clip, encode, failed, pair, run, sh, verdict

first, standby = pair("pair", 1)


def play(name, side="main"):
    match = first.add(name)
    for nth in range(4):
        Viewer(f"{name}{nth}", match["link"], "--peers", "none")
    encode("encoder", match, sides=[side], seconds=10, file=clip("film.mp4", 10, 2000)).wait(30)
    first.stream("end", name)
    time.sleep(8)


def report(*folders):
    return json.loads(run("report", *folders, "--json").stdout)


def share_of_the_apis():
    sent = sum(it["summary"]["sent_bytes"] for it in first.call("GET", "streams")[1]["streams"])
    return round(report(first.data, standby.data)["origin_bytes"] / sent, 2)


def price():
    figures = report(first.data)
    return round(figures["cost"] / figures["origin_bytes"] * 1e9, 3)


play("derby"), play("cup", "standby")
shares = {"control": share_of_the_apis()}
sh(f"ln -s derby {first.data}/streams/latest")
shares["link"] = share_of_the_apis()
first.lose_power()
sh(f"rm -rf {first.data}")
first.start().ready()
play("semi")
shares["empty disk"] = share_of_the_apis()
first.terminate()
first.flags += ["--price-per-gb", "0.05"]
first.start().ready()
play("final")
first.terminate()
prices = []
for name in ("semi", "final"):
    sh(f"cp -a {first.data}/streams/{name} . && rm -r {first.data}/streams/{name} && cp -a {name} {first.data}/streams")
    prices.append(price())
print(f"the report's bytes, of the API's: {shares}; its price for the same bills, listed in two orders: {prices}")
if abs(shares["control"] - 1) > 0.05:
    failed("the control's report is wrong")
verdict(any(abs(it - 1) > 0.05 for it in shares.values()) or prices[0] != prices[1], f"{shares}, {prices}")
