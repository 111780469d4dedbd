// The WebTorrent tracker through which p2p-media-loader's peers meet.

import Server from "bittorrent-tracker/server";

new Server({ udp: false, http: false, ws: true, stats: false }).listen(8000, () =>
  console.log("ready"),
);
