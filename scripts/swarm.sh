# shellcheck shell=bash
# Sourced: a 2 Mbit/s broadcast to a swarm on loopback, which is cleared away when the script ends.

swarmcast=${SWARMCAST:-${CARGO_TARGET_DIR:-target}/release/swarmcast}
work=$(mktemp -d -t swarmcast.XXXXXX)
viewers=()

clean_up() {
    trap '' INT TERM
    # shellcheck disable=SC2046 # One word for each job.
    kill $(jobs -p) 2>/dev/null || true
    wait
    rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 0' INT TERM

# Fails with the last words of the encoder and the origin, if the origin has gone.
check_origin() {
    kill -0 "$origin" 2>/dev/null && return
    tail -qn 3 "$work/encoder.log" "$work/origin.log" >&2
    exit 1
}

# start_origin CAP [FILE [FLAG...]]: without a file, a moving test picture and a tone.
start_origin() {
    local source=(-re -f lavfi -i "testsrc2=size=1280x720:rate=25" -re -f lavfi -i sine)
    if [[ -n ${2:-} ]]; then
        [[ -f $2 ]] || { echo "error: there is no file $2; check INPUT" >&2; exit 1; }
        source=(-re -stream_loop -1 -i "file:$2" -vf "scale=-2:'min(720,trunc(ih/2)*2)'")
    fi
    mkfifo "$work/input"
    ffmpeg -nostdin -loglevel error "${source[@]}" -sn \
        -c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p \
        -force_key_frames 'expr:gte(t,n_forced)' -b:v 1800k -maxrate 1800k -bufsize 900k \
        -c:a aac -ac 2 -b:a 96k -f mpegts - >"$work/input" 2>"$work/encoder.log" &
    "$swarmcast" origin --data "$work/data" --listen "${listen:-127.0.0.1:0}" --cap "$1" --retain 50MB \
        "${@:3}" --input - <"$work/input" 2>"$work/origin.log" &
    origin=$!
    until [[ -s $work/data/link ]]; do
        check_origin
        sleep 0.1
    done
}

# start_viewer [FLAG...]: runs it under $wrapper, if that is set. Its log is $work/viewer-N.log, counting from 0.
start_viewer() {
    ${wrapper+"${wrapper[@]}"} "$swarmcast" watch "$work/data/link" "$@" 2>"$work/viewer-${#viewers[@]}.log" &
    viewers+=($!)
}
