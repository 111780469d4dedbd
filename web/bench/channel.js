// What one data channel carries between two Chromiums at 5% loss. The lab's model is fitted to this.

import { readFileSync } from "node:fs";
import { launch } from "../test/rig/browser.js";
import { Network, here } from "../test/rig/network.js";

const list = (name, usual) => process.env[name]?.split(",").map(Number) ?? usual;
const [LOSS] = list("LOSS", [0.05]);
const ROUND_TRIPS_MS = list("ROUND_TRIPS_MS", [30, 100, 200]);
/** Datagrams every 150 ms: a thin lease, a thick one, and more than any channel here can take. */
const BURSTS = list("BURSTS", [3, 6, 40]);
const SIZES = process.argv.length > 2 ? process.argv.slice(2).map(Number) : [1160, 1252];
const [SECONDS] = list("DURATION", [30]);

/** In the page: one end, made by the player's own code. Resolves to its description. */
async function connect(offer) {
  window.delays = [];
  const peer = (window.peer = new RTCPeerConnection());
  const gathered = new Promise((done) => (peer.onicecandidate = (it) => it.candidate || done()));
  window.opened = new Promise((open) => {
    const datagram = (bytes) => delays.push(Date.now() - new DataView(bytes.buffer).getFloat64(0));
    const channel = peer.createDataChannel("", CHANNEL_OPTIONS);
    window.end = new DataChannel(channel, { open, datagram, closed() {} });
  });
  // The receiver reports, as a child does, so acknowledgements go both ways.
  clearInterval(window.reporter);
  if (offer) window.reporter = setInterval(() => end.send(new Uint8Array(45)), 300);
  if (offer) await peer.setRemoteDescription({ type: "offer", sdp: offer });
  await peer.setLocalDescription();
  await gathered;
  return peer.localDescription.sdp;
}

/** In the page: sends bursts, and resolves to how many datagrams it offered. */
async function offerLoad({ size, burst, seconds }) {
  const [datagram, began] = [new Uint8Array(size), Date.now()];
  let offered = 0;
  for (; Date.now() - began < seconds * 1000; await new Promise((it) => setTimeout(it, 4))) {
    for (const due = Math.ceil((Date.now() - began) / 150) * burst; offered < due; offered++) {
      new DataView(datagram.buffer).setFloat64(0, Date.now());
      end.send(datagram);
    }
  }
  return offered;
}

async function measure(network, roundTrip) {
  const source = readFileSync(here("../../src/data-channel.js"), "utf8").replaceAll("export ", "");
  const openPage = async () => {
    const host = await network.addHost({ delay_ms: roundTrip / 4, loss: LOSS });
    const page = await (
      await launch(host, ["--disable-features=WebRtcHideLocalIpsWithMdns"])
    ).newPage();
    await page.addScriptTag({ content: source });
    return { host, page };
  };
  const [sender, receiver] = await Promise.all([openPage(), openPage()]);
  const rows = [];
  for (const [size, burst] of SIZES.flatMap((size) => BURSTS.map((burst) => [size, burst]))) {
    const answer = await receiver.page.evaluate(connect, await sender.page.evaluate(connect));
    const began = Date.now();
    await sender.page.evaluate(
      (answer) => (peer.setRemoteDescription({ type: "answer", sdp: answer }), opened),
      answer,
    );
    const opening_ms = Date.now() - began;
    const sent = async () => {
      const [out, back] = await Promise.all([sender, receiver].map((it) => it.host.traffic()));
      return [out.sent, back.sent, back.kinds.sctp?.[0] ?? 0, out.kinds.small?.[0] ?? 0];
    };
    const before = await sent();
    const offered = await sender.page.evaluate(offerLoad, { size, burst, seconds: SECONDS });
    const [out, back, acks, small] = (await sent()).map((bytes, index) => bytes - before[index]);
    const delays = (await receiver.page.evaluate(() => delays)).sort((a, b) => a - b);
    const queued = (share) => delays[Math.floor(share * delays.length)] - delays[0];
    rows.push({
      ...{ roundTrip, size, burst, opening_ms },
      kbps: Math.round((delays.length * size * 8) / SECONDS / 1000),
      delivered: Number((delays.length / offered).toFixed(3)),
      ...{ queue_p50: queued(0.5), queue_p90: queued(0.9), queue_p99: queued(0.99) },
      ...{
        bytes_out: Math.round(out / delays.length),
        small_out: Number((small / offered).toFixed(3)),
        acks: Number((acks / delays.length).toFixed(2)),
        bytes_back: Math.round(back / delays.length),
      },
    });
    await Promise.all([sender, receiver].map(({ page }) => page.evaluate(() => peer.close())));
  }
  return rows;
}

const network = new Network();
try {
  console.table((await Promise.all(ROUND_TRIPS_MS.map((it) => measure(network, it)))).flat());
} finally {
  await network.close();
}
