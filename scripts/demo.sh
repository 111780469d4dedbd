#!/usr/bin/env bash
# A broadcast to more viewers than its origin could serve. `make demo` describes the settings.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/swarm.sh

count=${VIEWERS:-30}
# Five streams of 2 Mbit/s, with their headers.
cap=12Mbit

# Adds up the latest status line of every process.
report() {
    tail -qn 1 "$work/origin.log" "$work"/viewer-*.log | awk -v count="$count" '
        { out = 0; for (i = 1; i < NF; i++) if ($i == "out") out = $(i + 1) }
        NR == 1 { origin = out; next }
        { swarm += out }
        /^live/ { live++; behind += $2; if ($5 == "quality") at[$6]++ }
        { for (i = 2; i <= NF; i++) if ($i == "skipped,") skipped += $(i - 1) }
        END {
            printf "%d of %d playing (%d high, %d middle, %d low), ", live, count, at[1], at[2], at[3]
            printf "%.1f s behind, %d skipped | ", live ? behind / live : 0, skipped
            printf "origin sends %.1f Mbit/s | viewers send %.1f Mbit/s, %.0f%% of it all\n",
                origin, swarm, swarm ? 100 * swarm / (origin + swarm) : 0
        }'
}

start_origin "$cap" "${INPUT:-}" --page web/dist --ladder
start_viewer
until url=$(grep -so 'http://[^ ]*' "$work/viewer-0.log"); do
    kill -0 "${viewers[0]}" 2>/dev/null || { cat "$work/viewer-0.log" >&2; exit 1; }
    sleep 0.1
done
# Loopback is never too slow, so a few viewers choose the lower renditions.
qualities=(auto auto auto 1Mbit auto auto auto lowest)
while ((${#viewers[@]} < count)); do
    start_viewer --http 127.0.0.1:0 --quality "${qualities[${#viewers[@]} % 8]}"
done
until page=$(grep -o 'browser: .*' "$work/origin.log"); do
    check_origin
    sleep 0.1
done

cat <<END

Broadcasting 2, 1 and 0.5 Mbit/s to $count viewers from an origin capped at $cap/s, enough for about five.

  Open:   ${page#browser: }   (the tab joins the swarm, and its menu picks a quality)
  Watch:  ffplay $url   (or mpv, or VLC)
  Join:   $swarmcast watch $(<"$work/data/link")

Ctrl-C stops it all.

END

# Processes that write to a log give their status every 5 s.
sleep 1
while ((SECONDS < ${DURATION:-SECONDS + 1})); do
    sleep 5 &
    wait $!
    check_origin
    report
done
