"""With `--when-full queue`, those who are watching are to keep their quality. Eight seeds are simulated with and without a weak crowd.

    python3 crowd_lowers_the_rendition.py target/release/swarmcast

Uses the swarmcast-lab beside that program. Exits 1 if on any seed the crowd costs the early viewers over 0.01 of `quality`, 0 if not, 2 if a run failed.
It also exits 2 if their mean quality is under 0.96, alone or beside the crowd, since no known issue covers that.
"""
import json, os, shutil, statistics, subprocess, sys, tempfile, traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))
LAB, SCENARIOS = Path(sys.argv[1]).resolve().with_name("swarmcast-lab"), Path(__file__).with_name("scenarios")
SEEDS, MOST_COST, FLOOR = range(1, 9), 0.01, 0.96


def quality(scenario, seed):
    report = scenario.with_suffix(f".{seed}.json")
    subprocess.run([LAB, "sim", scenario, f"--seed={seed}", "--threads=1", "--quiet", "--report", report], stdout=subprocess.DEVNULL, check=True)
    return json.loads(report.read_text())["groups"]["early"]["quality"]


with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(4) as pool:
    shutil.copy(SCENARIOS / "still_then_declared.csv", folder)
    crowd, control = Path(shutil.copy(SCENARIOS / "crowd_lowers_the_rendition.toml", folder)), Path(folder, "control.toml")
    control.write_text("".join(line for line in crowd.open() if "name = 'crowd'" not in line))
    pairs = list(pool.map(lambda seed: (quality(control, seed), quality(crowd, seed)), SEEDS))
for seed, (alone, crowded) in zip(SEEDS, pairs):
    print(f"seed {seed}: {alone:.3f} alone, {crowded:.3f} beside the crowd, which cost {max(0, alone - crowded):.3f}")
alone, crowded = map(statistics.mean, zip(*pairs))
print(f"the means are {alone:.3f} alone and {crowded:.3f} beside the crowd, and both must be {FLOOR}")
if min(alone, crowded) < FLOOR:
    sys.exit(2)
harmed = sum(alone - crowded > MOST_COST for alone, crowded in pairs)
print(f"the crowd lowered their quality on {harmed} seeds of {len(SEEDS)}")
sys.exit(harmed > 0)
