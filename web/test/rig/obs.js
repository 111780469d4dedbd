// Real OBS Studio on a virtual display, playing a clip, and its Start and Stop Streaming buttons.

import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { scratchFolder } from "./broadcast.js";
import { launch } from "./browser.js";

const SIZE = { width: 960, height: 540 };

/** The settings that the guide asks for. */
function settings(clip, server, key) {
  const video = `BaseCX=${SIZE.width}\nBaseCY=${SIZE.height}\nOutputCX=${SIZE.width}\nOutputCY=${SIZE.height}`;
  const source = { is_local_file: true, local_file: clip, looping: false };
  return {
    "global.ini": `[General]\nFirstRun=true\nLastVersion=486539266\n[BasicWindow]\nPreviewEnabled=false
[Basic]\nProfile=match\nProfileDir=match\nSceneCollection=match\nSceneCollectionFile=match
[OBSWebSocket]\nFirstLoad=false\nServerEnabled=true\nAuthRequired=false\nServerPort=4455\n`,
    "basic/profiles/match/basic.ini": `[General]\nName=match\n[Video]\n${video}\nFPSType=1\nFPSInt=25
[Output]\nMode=Advanced\n[AdvOut]\nEncoder=obs_x264\nTrack1Bitrate=96\n`,
    "basic/profiles/match/streamEncoder.json": {
      rate_control: "CBR",
      bitrate: 1900,
      keyint_sec: 2,
    },
    "basic/profiles/match/service.json": { type: "rtmp_custom", settings: { server, key } },
    "basic/scenes/match.json": {
      name: "match",
      current_scene: "pitch",
      current_program_scene: "pitch",
      sources: [
        { id: "ffmpeg_source", name: "camera", settings: source, mixers: 255 },
        { id: "scene", name: "pitch", settings: { items: [{ name: "camera", visible: true }] } },
      ],
    },
  };
}

export function writeSettings(home, ...details) {
  for (const [name, contents] of Object.entries(settings(...details))) {
    const path = `${home}/.config/obs-studio/${name}`;
    mkdirSync(dirname(path), { recursive: true });
    writeFileSync(path, typeof contents === "string" ? contents : JSON.stringify(contents));
  }
}

/** Runs in a page. Makes one request of obs-websocket, and says whether it was granted. */
const ask = (requestType) =>
  new Promise((resolve) => {
    const socket = new WebSocket("ws://127.0.0.1:4455");
    const send = (op, d) => socket.send(JSON.stringify({ op, d }));
    socket.onclose = () => resolve(false);
    socket.onmessage = ({ data }) => {
      const { op, d } = JSON.parse(data);
      if (op === 0) send(1, { rpcVersion: 1, eventSubscriptions: 0 });
      else if (op === 2) send(6, { requestType, requestId: "1" });
      else resolve(d.requestStatus.result);
    };
  });

export class Obs {
  /** It starts streaming by itself, and trusts only the certificates in the folder `trusted`. */
  static async start(host, clip, server, key, trusted) {
    const home = scratchFolder(host.network);
    writeSettings(home, clip, server, key);
    const display = host.spawn("Xvfb", ["-displayfd", "1", "-screen", "0", "1280x720x24"]);
    const [number] = await once(display.stdout, "data");
    const env = { PATH: process.env.PATH, HOME: home, DISPLAY: `:${Number(number)}` };
    const script = `mount -n --bind ${trusted} /etc/ssl/certs && exec obs --multi --startstreaming`;
    host.spawn("unshare", ["--mount", "sh", "-c", script], { env, stdio: "ignore" });
    const remote = await (await launch(host)).newPage();
    await remote.goto(`file://${home}`);
    return Object.assign(new Obs(), { remote });
  }

  /** `StartStream` or `StopStream`. */
  async press(button) {
    for (let tries = 0; !(await this.remote.evaluate(ask, button)); tries++) {
      if (tries === 100) throw new Error(`OBS refused ${button}`);
      await sleep(100);
    }
  }
}
