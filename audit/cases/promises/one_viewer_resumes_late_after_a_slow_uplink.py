"""After the origin's uplink has been slow, a viewer takes over 5 s to play again. It is the run `slow_uplink` of check_promises.

    python3 one_viewer_resumes_late_after_a_slow_uplink.py target/release/swarmcast [SEED]

The control is that the run keeps every promise but P32.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../promises/check_promises"))
import judge, runs, stage

stage.seal()
record, verdicts = runs.slow_uplink(sys.argv[1], int((sys.argv[2:] or [14])[0]))
resumed = [it for it in verdicts if "P32" in it[0].split()]
controls = judge.always(record) + [it for it in verdicts if it not in resumed]
faults = [text for _, held, text in controls if not held] + ["the machine was too busy"] * (record.lag > 0.5 or record.line_lag > 0.02)
print(*faults, *(text for *_, text in resumed), sep="\n", flush=True)
os._exit(2 if faults or not resumed else 0 if all(held for _, held, _ in resumed) else 1)
