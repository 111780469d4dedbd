// `stitcher.js FOLDER CDN`: server-side advertisements, on port 8080. /VIEWER/ has the playlists in FOLDER, with their
// files at the address CDN. But two segments of every ten are that viewer's own, between discontinuities.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { dirname, join } from "node:path";

const [folder, cdn] = process.argv.slice(2);
const [AD_BEGINS, AD_ENDS] = [5, 7];

function stitched(viewer, path, host) {
  const onCdn = (file) => `${cdn}/${join(dirname(path), file)}`;
  const entry = (_, length, number) => {
    const [place, file] = [number % 10, `${number}.m4s`];
    const mark = [AD_BEGINS, AD_ENDS].includes(place) ? "#EXT-X-DISCONTINUITY\n" : "";
    const isAd = place >= AD_BEGINS && place < AD_ENDS;
    return (
      mark + length + (isAd ? `http://${host}/${viewer}/${join(dirname(path), file)}` : onCdn(file))
    );
  };
  return readFileSync(join(folder, path), "utf8")
    .replace(/(#EXTINF.*\n)(\d+)\.m4s/g, entry)
    .replace("init.mp4", onCdn("init.mp4"));
}

/** The segment that it replaces, and a box that makes its bytes this viewer's own. */
function advertisement(viewer, path) {
  console.log(`advertisement ${viewer} ${path}`);
  const box = Buffer.from(`\0\0\0\0free${viewer}`);
  box.writeUInt32BE(box.length);
  return Buffer.concat([readFileSync(join(folder, path)), box]);
}

createServer(({ url, headers }, response) => {
  const [, viewer, path] = /^\/(\w+)\/((?:\w+\/)?\w+\.\w+)$/.exec(url) ?? [];
  if (!path) return response.writeHead(404).end();
  response.end(
    path.endsWith(".m3u8") ? stitched(viewer, path, headers.host) : advertisement(viewer, path),
  );
}).listen(8080, () => console.log("listening"));
