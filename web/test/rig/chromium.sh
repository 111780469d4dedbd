#!/bin/sh
# Chromium, on the rig's host whose namespace the process $RIG_HOST holds.
exec nsenter --net --target "$RIG_HOST" "${CHROMIUM:-chromium}" "$@"
