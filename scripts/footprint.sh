#!/usr/bin/env bash
# Measures what a viewer process costs, in a swarm of 30 that carries nearly all its own traffic.
# So the mean viewer takes 2 Mbit/s in and sends about as much out. Then it measures one that is
# queued, and one whose origin is silent. Linux only.
# The targets for a viewer are 1.5% of a core and 30 MB.
#
# Each viewer has a line that the kernel shapes, in a network from which nothing can leave.
# With the argument `loopback` they have none, and packets arrive in bursts, which is cheaper.
set -euo pipefail
cd "$(dirname "$0")/.."
if [[ -z ${SEALED:-} ]]; then
    PATH=$PATH:/usr/sbin:/sbin SEALED=1 exec unshare --map-root-user --net --mount "$0" "$@"
fi
. scripts/swarm.sh

is_shaped=$([[ ${1:-} == loopback ]] || echo yes)
settle_s=12
measure_s=20
origin_ip=10.0.0.1

mount -n -t tmpfs none /run
ip link set lo up
# Without an address of its own, a bridge changes it as ports are added, and the first viewers lose the origin.
ip link add switch address 02:00:00:00:00:01 up type bridge
ip addr add $origin_ip/16 dev switch

# start_on_a_line [FLAG...]: 20 Mbit/s down and 6 up, one datagram to a packet as on a real wire.
start_on_a_line() {
    local n=$((${#viewers[@]} + 2)) shape=(root tbf burst 2kb latency 100ms rate)
    if [[ $is_shaped ]]; then
        ip netns add "home$n"
        ip link add "line$n" gso_max_segs 1 master switch up type veth peer wan gso_max_segs 1 netns "home$n"
        ip -n "home$n" -batch - <<<"link set lo up
            link set wan up
            addr add 10.0.0.$n/16 dev wan"
        tc qdisc add dev "line$n" "${shape[@]}" 20mbit
        tc -n "home$n" qdisc add dev wan "${shape[@]}" 6mbit
        wrapper=(nsenter "--net=/run/netns/home$n")
    fi
    start_viewer --output /dev/null --http 127.0.0.1:0 --no-port-mapping "$@"
}

# For each process, over all its threads: nanoseconds on a CPU, times it slept, and peak resident kB.
sample() {
    for pid; do
        awk '/^VmHWM/ { kb = $2 } /^voluntary/ { sleeps += $2 } FILENAME ~ /schedstat/ { ns += $1 }
            END { printf "%.0f %d %d\n", ns, sleeps, kb }' "/proc/$pid"/task/*/{status,schedstat}
    done
}

# measure NAME SECONDS PID...
measure() {
    sample "${@:3}" >"$work/before"
    sleep "$2"
    sample "${@:3}" | paste "$work/before" - | awk -v name="$1" -v seconds="$2" '
        { cpu = ($4 - $1) / seconds / 1e7; total += cpu; wakes += ($5 - $2) / seconds }
        cpu > most { most = cpu }
        $6 > kb { kb = $6 }
        END {
            printf "%s: %.2f%% of a core (at most %.2f%%), %.0f wake-ups a second, %.1f MB at most\n",
                name, total / NR, most, wakes / NR, kb / 1000
        }'
}

listen=$origin_ip:7350 start_origin 12Mbit
for _ in {1..30}; do start_on_a_line; done
sleep $settle_s
measure watching $measure_s "${viewers[@]}"
tail -qn 1 "$work"/viewer-*.log | awk '/^live/ { live++; delay += $2; sub(/.*, out /, ""); out += $1 }
    END { printf "%d of 30 are playing, %.2f s behind, and send %.1f Mbit/s each\n", live, delay / 30, out / 30 }'

# A new origin has room for only a few of those who give nothing.
kill "${viewers[@]}" "$origin"
wait
rm -r "$work"/{data,input}
listen=$origin_ip:7350 start_origin 6Mbit
for _ in {1..10}; do start_on_a_line --no-upload; done
sleep $settle_s
waiting=()
for n in {30..39}; do
    if tail -n 1 "$work/viewer-$n.log" | grep -qE '^(queued|the swarm)'; then waiting+=("${viewers[n]}"); fi
done
measure "${#waiting[@]} queued" 8 "${waiting[@]}"

kill -STOP "$origin"
sleep $settle_s
measure "with no origin" 8 "${viewers[@]:30}"
kill -CONT "$origin"
