"""One of the sets that `make paired` finds worse than release 0.4, held against 0.4's figure on the same seeds.

So it needs no build of 0.4. Journal 2802 has that figure, and the other sets.
"""

import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parent.parent))
from sandbox import verdict

SCENARIO = Path(__file__).with_name("scenarios") / "relays_die_in_a_full_swarm.toml"
SEEDS, ON_TIME_IN_0_4, MARGIN = range(61001, 61009), 0.888, 0.004


def on_time(seed):
    with tempfile.NamedTemporaryFile() as report:
        flags = [f"--seed={seed}", "--threads=1", "--quiet", "--report", report.name]
        subprocess.run([f"{sys.argv[1]}-lab", "sim", SCENARIO, *flags], stdout=subprocess.DEVNULL, check=True)
        return json.loads(Path(report.name).read_text())["on_time"]


mean = statistics.mean(map(on_time, SEEDS))
verdict(mean < ON_TIME_IN_0_4 - MARGIN, f"viewers played {mean:.3f}, and {ON_TIME_IN_0_4} in 0.4")
