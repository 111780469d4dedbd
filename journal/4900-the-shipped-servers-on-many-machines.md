# 4900. The shipped servers on many machines

## The questions

One machine of 32 cores holds about 3,000 packed apps at 500 kbit/s with room to spare, and its packets never leave it.

1. Do the gateways, the tunnels and `merge` work when each server has a machine to itself? Six machines answer that.
2. Do the shipped origin, standby and tracker hold a crowd that no one machine can play?

## The runs

These are all the runs that were made. Each is `scripts/final.py` at 500 kbit/s, on seed 1, with `--bundle` and 100 viewers to a process. The machines were virtual, with EPYC cores, about 3 ms apart.
Viewers are packed apps, and their links are emulated. The origin's and the tracker's loss of power is the lab's, by the gateway: their machines stayed up. No browser watched.

| Crowd | Code | Machines for viewers, of 8 cores | | `served` | `on_time` | Worst 10 s | Join p99, s | Delay p50, s | `wire_cost` |
|---|---|---|---|---|---|---|---|---|---|
| 2,000 | Before terms | 3 | Real | 0.9963 | 0.9982 | 0.970 | 5.46 | 2.24 | 1.267 |
| | | | Simulated | 0.9970 | 0.9988 | 0.979 | 5.28 | 2.16 | 1.266 |
| 10,000 | Before terms | 20 | Real | 0.9933 | 0.9956 | 0.923 | 5.81 | 2.61 | 1.278 |
| | | | Simulated | 0.9962 | 0.9981 | 0.968 | 5.64 | 2.42 | 1.269 |
| 10,000 | With terms, `fffd484b` | 20 | Real | **0.9999** | **1.0000** | 1.000 | 5.65 | 2.40 | 1.267 |

With terms the origin's death costs nothing that shows, and the standby took over once only.
It was simulated too, and gave 0.9999 and 1.0000. No run had a violation. The first worked with no change to the harness but the servers' places.

- **The servers are idle at this size.** For the first 10,000, the origin took 17 processor seconds, the standby 30 and the tracker 16.
- **The lab was not.** With 500 viewers to a machine, the busiest 20 s took 48 to 78% of its cores. Over the run 3.4% of packets were over 10 ms late, and the tunnels lost 0.2%, those for dead servers among them. `merge` called 11 of 23 machines overloaded, and 4 in the run with terms.
  That may be why the real run is 0.003 worse, and it was not traced.
- **Cost.** A viewer took about 0.9 processor seconds. At this density 400,000 would need 6,400 cores, so the packed viewers must become cheaper first. The three runs held machines for 41 core-hours.
