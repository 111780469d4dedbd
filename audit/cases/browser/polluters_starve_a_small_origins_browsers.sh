#!/bin/sh
# Three polluters hold an origin's one stream, and a browser that uploads nothing receives under 100 kB in 70 s.
# It runs one test of web/test/hls-fallback.test.js with that small a cap. Any other failure of it gives no verdict.
said=$(CAP_AMONG_LIARS=4Mbit SWARMCAST=$(realpath "$1") PATH="$PATH:/usr/sbin:/sbin" unshare --net \
    node --test-reporter=tap --test-name-pattern="browsers that upload nothing" web/test/hls-fallback.test.js 2>&1)
status=$?
echo "$said"
echo "$said" | grep -m1 'never ({ received })' && exit 1
[ $status = 0 ] && echo "$said" | grep '^ok .*browsers that upload nothing$' || exit 2
