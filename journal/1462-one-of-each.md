# 1462. One sandbox, one delay line, one bucket and one cookie

| Was | Is | What stays apart, and why |
|---|---|---|
| Six Python rigs in `audit/cases`, each with its own sealing, processes, clean-up and dummy video | `sandbox.py` and `dummy_video.py`. Each folder keeps the helpers of its own subject. | The browsers' cases are JavaScript. The promises' stand on the independent check, whose judge shares no code with the program. |
| Four loops on TUN devices: two in Python, one in C and the lab's tunnel | The lab's `tun` module, with one queue and one measure of a cap | They have three ways of being told what the network is: a table, commands, and a scenario. |
| Three token buckets: `f32` for pacing, integers for the cap, and `f64` with debt | One, in doubles that count millionths. Whole numbers are exact in those up to 9 GB. | |
| Three cookies: for handshakes, trackers and offers | `Cookies`, with a key and a period for each use | |

`layers.py` now covers `server`. That moved TLS out of the gateway, since the inputs and ACME use it too. It checks only that crate's layers: in five of its folders, files and their `mod.rs` still import each other.
