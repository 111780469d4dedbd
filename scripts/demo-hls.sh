#!/usr/bin/env bash
# An ordinary HLS service, ffmpeg behind nginx, with a swarm beside it. `make demo-hls` describes the settings.
set -euo pipefail
cd "$(dirname "$0")/.."
. scripts/swarm.sh

site=http://127.0.0.1:${PORT:-8080}
mkdir -p "$work/site/live"

# The packager.
ffmpeg -nostdin -loglevel error -re -f lavfi -i testsrc2=size=1280x720:rate=25 -re -f lavfi -i sine \
    -c:v libx264 -preset veryfast -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 1800k -maxrate 1800k \
    -bufsize 1800k -c:a aac -b:a 96k -f hls -hls_time 2 -hls_list_size 30 \
    -hls_flags delete_segments+temp_file -master_pl_name master.m3u8 \
    "$work/site/live/video.m3u8" 2>"$work/encoder.log" &

# The site. Its page is the package's example, with paths in place of a bundler.
cp -r web/lib "$work/site/swarmcast"
cp web/node_modules/hls.js/dist/hls.min.js "$work/site"
sed 's|import Hls from "hls.js"|import "/hls.min.js"|; s|"swarmcast/hls"|"/swarmcast/hls.js"|' \
    web/examples/hls.html >"$work/site/index.html"

# The CDN. With no master process it stays this user, and so can read the files.
cat >"$work/nginx.conf" <<END
daemon off; master_process off; pid nginx.pid; events {}
http {
    types { text/html html; text/javascript js; application/vnd.apple.mpegurl m3u8; video/mp2t ts; }
    $(printf '%s_temp_path temp; ' client_body proxy fastcgi uwsgi scgi)
    server { listen ${site#http://}; root site; access_log off; log_not_found off; add_header Cache-Control no-cache; }
}
END
PATH=$PATH:/usr/sbin nginx -p "$work" -c nginx.conf -e stderr &
nginx=$!

# All that Swarmcast adds on the servers' side.
"$swarmcast" origin --data "$work/data" --listen 127.0.0.1:0 --cap 6Mbit --retain 50MB \
    --input "$site/live/master.m3u8" --public-input 2>"$work/origin.log" &
origin=$!
until grep -qs Following "$work/origin.log"; do
    check_origin
    kill -0 "$nginx" 2>/dev/null || { echo "error: nginx has stopped; try another PORT" >&2; exit 1; }
    sleep 0.2
done

cat <<END

ffmpeg is packaging 2 Mbit/s of HLS for nginx, and an origin is following it.

  Open in a few tabs:  $site/?playlist=/live/master.m3u8#$(<"$work/data/link")

Each tab starts from nginx, and then says how much the swarm has supplied.
Stop the origin with "kill $origin", and the picture goes on. Ctrl-C stops it all.

END
tail -n 0 -f "$work/origin.log" &
sleep "${DURATION:-2147483647}" &
wait $!
