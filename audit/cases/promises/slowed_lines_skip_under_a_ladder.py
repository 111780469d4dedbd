"""Half of the downlinks slow to under the best rendition, and some of those viewers skip 15 to 20 s later. It is the run `ladder` of check_promises.

    python3 slowed_lines_skip_under_a_ladder.py target/release/swarmcast [SEED]

The control is the other half, whose downlinks stay fast.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../promises/check_promises"))
import judge, runs, stage

stage.seal()
record, verdicts = runs.ladder(sys.argv[1], int((sys.argv[2:] or [10])[0]))
slowed = [it for it in verdicts if it[0] == "P3 P55"]
controls = judge.always(record) + [it for it in verdicts if it[0] == "P3 P58"][:1]
faults = [text for _, held, text in controls if not held] + ["the machine was too busy"] * (record.lag > 0.5 or record.line_lag > 0.02)
print(*faults, *(text for *_, text in slowed), sep="\n", flush=True)
os._exit(2 if faults else 0 if all(held for _, held, _ in slowed) else 1)
