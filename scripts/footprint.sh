#!/usr/bin/env bash
# Measures what a viewer process costs, in a swarm of 30 that carries nearly all its own traffic.
# So the mean viewer takes 2 Mbit/s in and sends about as much out. Linux only.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/swarm.sh

settle_s=10
measure_s=20

# For each process: nanoseconds on a CPU, over all its threads, and peak resident kB.
sample() {
    for pid in "$origin" "${viewers[@]}"; do
        awk '/^VmHWM/ { kb = $2 } FILENAME ~ /schedstat/ { ns += $1 } END { printf "%.0f %d\n", ns, kb }' \
            "/proc/$pid/status" "/proc/$pid"/task/*/schedstat
    done
}

start_origin 12Mbit
for _ in {1..30}; do start_viewer --output /dev/null --http 127.0.0.1:0; done
sleep $settle_s
sample >"$work/before"
sleep $measure_s
sample | paste "$work/before" - | awk -v seconds=$measure_s '
    { cpu = ($3 - $1) / seconds / 1e7; mb = $4 / 1000 }
    NR == 1 { printf "origin:  %.2f%% of a core, %.1f MB\n", cpu, mb; next }
    { total += cpu; if (cpu > most) most = cpu; if (mb > largest) largest = mb }
    END {
        printf "viewers: %.2f%% of a core on average, %.2f%% at most, %.1f MB at most",
            total / (NR - 1), most, largest
        print " (target: 2% and 30 MB)"
    }'
echo "playing: $(tail -qn 1 "$work"/viewer-*.log | grep -c '^live') of 30"
