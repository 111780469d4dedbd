// node tls-tap.js PEM PORT SERVER_IP SERVER_PORT
// Takes a client's TLS, passes it on in the clear from the client's own address, and prints a line
// of JSON for each HTTP request and each WebSocket message that the client sends.

import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { createServer } from "node:tls";

const [pem, port, host, serverPort] = process.argv.slice(2);
const [TEXT, BINARY] = [1, 2];

/** Each of these prints the first whole item in `bytes`, if there is one, and returns its length. */
function takeRequest(bytes) {
  const end = bytes.indexOf("\r\n\r\n");
  if (end < 0) return 0;
  console.log(JSON.stringify({ request: bytes.toString().split(" HTTP/")[0] }));
  return end + 4;
}

function takeFrame(bytes) {
  if (bytes.length < 6) return 0;
  const [length, maskAt] =
    (bytes[1] & 127) < 126 ? [bytes[1] & 127, 2] : [bytes.readUInt16BE(2), 4];
  const end = maskAt + 4 + length;
  if (bytes.length < end) return 0;
  const message = [...bytes.subarray(maskAt + 4, end)].map(
    (it, nth) => it ^ bytes[maskAt + (nth % 4)],
  );
  if ((bytes[0] & 15) === BINARY) console.log(JSON.stringify({ message }));
  if ((bytes[0] & 15) === TEXT) console.log(JSON.stringify({ text: `${Buffer.from(message)}` }));
  return end;
}

function tap(client) {
  const server = connect({ host, port: Number(serverPort), localAddress: client.remoteAddress });
  client.pipe(server.setNoDelay()).pipe(client.setNoDelay());
  client.on("error", () => server.destroy());
  server.on("error", () => client.destroy());
  let [bytes, take] = [Buffer.alloc(0), takeRequest];
  client.on("data", (more) => {
    bytes = Buffer.concat([bytes, more]);
    for (let taken = take(bytes); taken > 0; taken = take(bytes)) {
      if (bytes.toString().startsWith("GET /signal")) take = takeFrame;
      bytes = bytes.subarray(taken);
    }
  });
}

const pair = readFileSync(pem);
createServer({ cert: pair, key: pair }, tap).listen(Number(port), "0.0.0.0", () =>
  console.log("{}"),
);
