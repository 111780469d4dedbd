#!/bin/sh
# Chromium, on the rig's host whose namespaces the process $RIG_HOST holds.
exec nsenter --net --mount --target "$RIG_HOST" "${CHROMIUM:-chromium}" "$@"
