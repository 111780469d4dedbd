#!/bin/sh
# A browser that forwards skips over 1% of its own video while a BBR upload fills a deep queue on its uplink.
# It runs that one test of `make browser-lines`. Any other failure of it gives no verdict.
said=$(SWARMCAST=$(realpath "$1") PATH="$PATH:/usr/sbin:/sbin" unshare --net \
    node --test-name-pattern="400ms, bbr keeps" web/test/lines.js 2>&1)
status=$?
echo "$said"
echo "$said" | grep -m1 'it played [0-9]* generations and skipped' && exit 1
[ $status = 0 ] && echo "$said" | grep 'bbr kept' || exit 2
