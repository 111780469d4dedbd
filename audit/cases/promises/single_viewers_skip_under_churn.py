"""In a full swarm with a queue and churn, single viewers skip just after a cut of their own. It is the run `full_restart` of check_promises.

    python3 single_viewers_skip_under_churn.py target/release/swarmcast [SEED]

The control is that the same viewers play 99% when they are taken together.
"""
import os, sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../promises/check_promises"))
import judge, runs, stage

stage.seal()
record, verdicts = runs.full_restart(sys.argv[1], int((sys.argv[2:] or [11])[0]))
singly = [it for it in verdicts if it[2].startswith("singly")]
controls = judge.always(record) + [it for it in verdicts if it not in singly]
faults = [text for _, held, text in controls if not held] + ["the machine was too busy"] * (record.lag > 0.5 or record.line_lag > 0.02)
print(*faults, *(text for *_, text in singly), sep="\n", flush=True)
os._exit(2 if faults or not singly else 0 if all(held for _, held, _ in singly) else 1)
