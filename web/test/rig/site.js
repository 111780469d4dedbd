// A static web site: `node site.js FOLDER...`. With a key and certificate in $SITE_PEM, it is HTTP/2.

import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { createSecureServer } from "node:http2";
import { extname, join, normalize } from "node:path";
import { gzipSync } from "node:zlib";

const COMPRESSED = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".wasm": "application/wasm",
};
const gzipped = new Map();

function respond(request, response) {
  const name = normalize(request.url.split("?")[0]).replace(/^\/$/, "index.html");
  const path = process.argv
    .slice(2)
    .map((folder) => join(folder, name))
    .find(existsSync);
  const type = COMPRESSED[extname(name)];
  response.setHeader("Access-Control-Allow-Origin", "*");
  if (!path) return response.writeHead(404).end();
  if (!type) return response.setHeader("Cache-Control", "no-store").end(readFileSync(path));
  if (!gzipped.has(path)) gzipped.set(path, gzipSync(readFileSync(path)));
  const headers = {
    "Content-Type": type,
    "Content-Encoding": "gzip",
    "Cache-Control": "max-age=600",
  };
  response.writeHead(200, headers).end(gzipped.get(path));
}

const pem = process.env.SITE_PEM && readFileSync(process.env.SITE_PEM);
const server = pem ? createSecureServer({ key: pem, cert: pem }, respond) : createServer(respond);
server.listen(pem ? 443 : 80, () => console.log("ready"));
