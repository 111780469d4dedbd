# 7509. The bill's check could not fail

**Found by** the outside check of 0.7.0, design T37 and promises W2 and W12, and a lead of serve.

- **P192.** `make promises` gave `report` nginx's log, and compared the result with that log. It now also holds the default bill to 3%. That bill misses it for HLS players, whose requests no origin sees, and so it is a known issue with a script. [The reports from nginx](2700-nginx-reports-what-players-fetch.md) that kept it were not restored.
- **A replay of 0.6 may count twice** after [going back to 0.5](3663-going-back-to-0-5-doubled-a-bill.md). Nothing stored can settle that, so `report` says how many bytes are in doubt. The test is in `bill/parts.rs`.
- **`report` refused a new disk** once every match had been removed, since it wanted a stream's own `bill.json`. The bills in `bills/` now do. The test is `serve/report_refuses_a_new_disk.py`.
