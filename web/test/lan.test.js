// What a browser will not do to its own private network, or to a bystander, for a stranger.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DIST, Origin } from "./rig/broadcast.js";
import { launch, newProfile, open } from "./rig/browser.js";
import { loadClip } from "./rig/clip.js";
import { KernelInternet } from "./rig/kernel-nat.js";
import { Stage, expectMotion } from "./rig/stage.js";

const [PRINTER, BYSTANDER] = ["192.168.1.99", "11.99.0.2"];
/** A browser may always be told of such a name, so it shows that the attacker's offer arrived whole. */
const BAIT = "1f4712db-ea17-4bcf-a596-105139dfd8bf.local";

/** Runs in the attacker's page, and has its player send these hosts in place of its local candidates. */
function plantCandidates(hosts) {
  const { get } = Object.getOwnPropertyDescriptor(RTCPeerConnection.prototype, "localDescription");
  const line = (host) => `a=candidate:9 1 udp ${2 ** 32 - 1} ${host} 9100 typ srflx\r\n`;
  const lines = hosts.map(line).join("");
  Object.defineProperty(RTCPeerConnection.prototype, "localDescription", {
    get() {
      const ours = get.call(this);
      const sdp = ours?.sdp.replaceAll(/^a=candidate.*\r\n/gm, "") + lines;
      return ours && { type: ours.type, sdp };
    },
  });
}

/** Runs in the victim's page, and keeps all that the browser is told of its peers. */
function noteDescriptions() {
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  window.told = { offer: "", answer: "" };
  RTCPeerConnection.prototype.setRemoteDescription = function (description) {
    window.told[description.type] += description.sdp;
    return setRemoteDescription.call(this, description);
  };
}

/** What a browser in a home is told, once one in another home has named these `hosts`, by card and by offer. */
async function toldAfterPlanting(t, hosts) {
  const internet = await KernelInternet.start(new Stage(t).network, 0);
  const origin = await Origin.start(await internet.server(), loadClip(120), ["--page", DIST]);
  const visit = async (...scripts) => {
    const profile = await newProfile(await launch(await internet.home("cone")));
    for (const script of scripts) await profile.addInitScript(...script);
    return open(profile, `http://${origin.host.ip}:7350/`);
  };
  const victim = await visit([noteDescriptions]);
  await expectMotion(victim);
  const plant = [[plantCandidates, [...hosts, BAIT]], ["localStorage['swarmcast-upload'] = 0"]];

  const byCard = await visit(...plant);
  await victim.waitForFunction(() => /setup:active/.test(window.told.answer));
  await byCard.close();
  // With no certificate to share, a browser makes no cards.
  await visit(...plant, ["delete RTCPeerConnection.generateCertificate"]);
  await victim.waitForFunction((bait) => window.told.offer.includes(bait), BAIT);
  return victim.evaluate(() => window.told);
}

test("a peer elsewhere cannot have a browser send checks into its LAN, or offer a bystander's address", async (t) => {
  const { offer, answer } = await toldAfterPlanting(t, [PRINTER, BYSTANDER]);
  assert(!(offer + answer).includes(PRINTER));
  assert(!(offer + answer).includes(BYSTANDER));
});

// A tracker takes private addresses out by itself. It leaves names in, so only the browser refuses this.
test("nor can it have a browser check a machine in its LAN by name", async (t) => {
  const { offer, answer } = await toldAfterPlanting(t, ["printer.local"]);
  assert(!(offer + answer).includes("printer.local"));
});
