# 1621. The packages of 0.5

## A race on the first start

The six commands for two matches were run from the `.deb` on a bare Debian 12, under systemd in QEMU, with Pebble for the authority.
The server warned of `no_kernel_limit`. On a first start systemd moves the data folder to `/var/lib/private`, and does so before each command.
A simple service's `ExecStartPost` begins at once, so both commands tried, and the one that sets the limit failed. An earlier trial had not shown it.

| Option | Verdict |
|---|---|
| Have the guide write into `/var/lib/private` | It fixes one page, and not a folder that an origin made by itself. |
| **`Type=exec`** | Chosen. The second command waits until the first has started. In the next run the folder moved once, the limit was set, and both matches passed `check --strict`. |

The units of an origin, a tracker and a relay then ran there too, for the first time.

The first run's matches also failed `check` for slow video, since the emulated machine was starved. It showed that `check` does not see this fault under `serve`. That is left as a known issue.

## Five platforms side by side

`make dist` built one platform after another. The first program alone took 11 minutes on a busy machine, about half of it in link-time optimisation on one core.
Cargo locks its target folder, so each platform now has its own, and one is built for every four cores. That compiles the build scripts and macros once more for each, and takes about 200 MB more of disk for each.
The two ways were not timed against each other, since the machine's load varied too much.

The packages also lacked the alerts, the manifests and the API's description, and no test had played a package in a browser. `make dist-test` now checks both.
