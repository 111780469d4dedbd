// Somebody else's project: an empty folder into which the packed tarball has been installed.

import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { dirname } from "node:path";
import { createInterface } from "node:readline";
import { scratchFolder } from "./broadcast.js";
import { here } from "./network.js";

const WEB = here("../..");
/** What they would have installed beside it. Tests have no internet, so ours are lent. */
const LENT = ["vite", "typescript", "react", "react-dom", "plyr", "hls.js"];
const VITE = "node_modules/vite/bin/vite.js";

export class Project {
  constructor(network) {
    this.folder = scratchFolder(network);
    const tarball = this.run("npm", "pack", "--silent", WEB).trim();
    this.write("package.json", '{ "type": "module" }');
    this.run("npm", "install", "--offline", "--no-audit", `./${tarball}`);
    this.installed = `${this.folder}/node_modules/swarmcast`;
    LENT.forEach((it) => symlinkSync(`${WEB}/node_modules/${it}`, `${this.installed}/../${it}`));
  }

  /** The installed README's blocks of code in one language, with `link` for its example's. */
  readme(language, link) {
    const text = readFileSync(`${this.installed}/README.md`, "utf8");
    const blocks = [...text.matchAll(new RegExp("```" + language + "\n(.*?)```", "gs"))];
    return blocks.map(([, code]) => code.replace(/swarmcast:\/\/KEY[^"]*/, link));
  }

  write(name, text) {
    mkdirSync(dirname(`${this.folder}/${name}`), { recursive: true });
    writeFileSync(`${this.folder}/${name}`, text);
  }

  run(command, ...args) {
    const env = { ...process.env, npm_config_cache: `${this.folder}/.cache` };
    return execFileSync(command, args, { cwd: this.folder, env, encoding: "utf8" });
  }

  /** Runs `vite build`, and returns the folder that it made. */
  build() {
    this.run(process.execPath, VITE, "build", "--logLevel", "error");
    return `${this.folder}/dist`;
  }

  /** Runs `vite` on `host`, and returns its address. */
  async develop(host) {
    const options = { stdio: ["pipe", "pipe", "inherit"] };
    const vite = host.spawn("env", ["-C", this.folder, process.execPath, VITE, "--host"], options);
    for await (const line of createInterface(vite.stdout)) {
      if (line.includes("ready")) return `http://${host.ip}:5173`;
    }
    throw new Error("Vite did not start");
  }
}
