#!/usr/bin/env bash
# A broadcast to more viewers than its origin could serve. `make demo` describes the settings.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/swarm.sh

count=${VIEWERS:-30}
# Five streams of 2 Mbit/s, with their headers.
cap=12Mbit

# origin_says PREFIX: waits for the origin to log PREFIX, and prints the word after it.
origin_says() {
    until grep -om 1 "$1[^ ]*" "$work/origin.log" | cut -c "$((${#1} + 1))-" | grep .; do
        check_origin
        sleep 0.1
    done
}

# The figures that the dashboard is drawn from. Bash can fetch them with no other program.
metrics() {
    local port=${dashboard##*:} connection
    exec {connection}<>"/dev/tcp/127.0.0.1/${port%/}"
    printf 'GET /metrics HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n' >&$connection
    cat <&$connection
    exec {connection}>&-
}

# Only what viewers send comes from their own logs, since the origin is not told that.
report() {
    { metrics; tail -qn 1 "$work"/viewer-*.log; } | awk '
        sub(/^swarmcast_/, "") { figure[$1] = $2; next }
        { for (i = 1; i < NF; i++) if ($i == "out") swarm += $(i + 1) }
        function at(rendition) { return figure["rendition_viewers{rendition=\"" rendition "\"}"] }
        END {
            origin = figure["egress_bytes_per_second"] * 8e-6
            printf "%d watching (%d high, %d middle, %d low), ", figure["viewers"], at(0), at(1), at(2)
            printf "%.1f s behind, %.4g%% on time | ", figure["delay_median_seconds"], 100 * figure["on_time_ratio"]
            printf "origin sends %.1f Mbit/s | viewers send %.1f Mbit/s, %.0f%% of it all\n",
                origin, swarm, swarm ? 100 * swarm / (origin + swarm) : 0
        }'
}

echo "Starting an origin and $count viewers."
start_origin "$cap" "${INPUT:-}" --page web/dist --ladder --rewind 3h
dashboard=$(origin_says "Dashboard at ")
page=$(origin_says "Watch in a browser: ")
# A wait for the broadcast to begin is not a start, and would leave that panel of the dashboard empty.
until metrics | grep -x 'swarmcast_generations_total [1-9].*' >/dev/null; do
    check_origin
    sleep 0.1
done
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

cat <<END

Broadcasting 2, 1 and 0.5 Mbit/s to $count viewers from an origin capped at $cap/s, enough for about five.

  Watch:      $page   (your browser joins the swarm)
  Dashboard:  $dashboard
  A player:   ffplay $url   (or mpv, or VLC)
  One more:   $swarmcast watch $(<"$work/data/link")

Ctrl-C stops it all.

END

# Viewers that write to a log give their status every 5 s.
sleep 1
while ((SECONDS < ${DURATION:-SECONDS + 1})); do
    sleep 5 &
    wait $!
    check_origin
    report
done
