// node tls-tap.js PEM PORT SERVER_IP SERVER_PORT [rush]
// Takes a client's TLS, passes it on in the clear from the client's own address, and prints a line
// of JSON for each HTTP request. In a `rush` the client gets no lease.

import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { createServer } from "node:tls";

const [pem, port, host, serverPort, isRush] = process.argv.slice(2);
/** A POST's parts follow its secret and its hold. */
const POST_HEAD_BYTES = 18;
/** As on a real network, the core comes well after the page. */
const CORE_DELAY_MS = 3000;

const [TRACKER_MESSAGE, LEASE, UNKNOWN] = [4, 12, 120];

const asksForLease = (part) =>
  `${part}` === "start" || (part[0] === TRACKER_MESSAGE && part[1] === LEASE);

/** The first whole request in `bytes`, if there is one. */
function firstRequest(bytes) {
  const bodyAt = bytes.indexOf("\r\n\r\n") + 4;
  const head = bytes.subarray(0, bodyAt).toString();
  const end = bodyAt + Number(/^content-length: (\d+)/im.exec(head)?.[1] ?? 0);
  if (bodyAt < 4 || bytes.length < end) return undefined;
  const parts = [];
  for (let at = bodyAt + POST_HEAD_BYTES; at < end; at += 2 + parts.at(-1).length) {
    parts.push(bytes.subarray(at + 2, at + 2 + bytes.readUInt16BE(at)));
  }
  return { request: head.split(" HTTP/")[0], headBytes: bodyAt, parts, end };
}

function tap(client) {
  const server = connect({ host, port: Number(serverPort), localAddress: client.remoteAddress });
  server.setNoDelay().pipe(client.setNoDelay());
  client.on("error", () => server.destroy()).on("end", () => server.end());
  server.on("error", () => client.destroy());
  let bytes = Buffer.alloc(0);
  client.on("data", (more) => {
    bytes = Buffer.concat([bytes, more]);
    const whole = firstRequest(bytes);
    if (!whole) return;
    const parts = whole.parts.map((it) => [...it]);
    console.log(JSON.stringify({ ...whole, parts, port: client.remotePort }));
    const request = bytes.subarray(0, whole.end);
    bytes = bytes.subarray(whole.end);
    // A server skips a word or a kind of message that it does not know.
    if (isRush) whole.parts.filter(asksForLease).forEach((part) => (part[1] = UNKNOWN));
    const delay = whole.request.endsWith("/swarmcast.wasm") ? CORE_DELAY_MS : 0;
    setTimeout(() => server.write(request), delay);
  });
}

const pair = readFileSync(pem);
createServer({ cert: pair, key: pair }, tap).listen(Number(port), "0.0.0.0", () =>
  console.log("{}"),
);
