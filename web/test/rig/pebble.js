// Pebble, the certificate authority that Let's Encrypt publishes for tests.

import { execFileSync } from "node:child_process";
import { mkdirSync, writeFileSync } from "node:fs";
import { scratchFolder } from "./broadcast.js";

/** Makes `name.crt` and `name.key` in `folder`, signed by `issuer` or else by themselves. */
function certify(folder, name, issuer) {
  const signing = `-CA ${issuer}.crt -CAkey ${issuer}.key -addext basicConstraints=CA:FALSE`;
  const request = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${name}
    -addext subjectAltName=DNS:${name} -keyout ${name}.key -out ${name}.crt ${issuer ? signing : ""}`;
  execFileSync("openssl", request.trim().split(/\s+/), { cwd: folder, stdio: "pipe" });
  return { cert: `${folder}/${name}.crt`, key: `${folder}/${name}.key` };
}

export class Pebble {
  /** Starts one on `host`, which others know as `name`. */
  static start(host, name) {
    const folder = scratchFolder(host.network);
    const pebble = Object.assign(new Pebble(), { folder, directory: `https://${name}/dir` });
    const own = certify(folder, "root");
    const { cert: certificate, key: privateKey } = pebble.certify(name);
    const ports = {
      listenAddress: ":443",
      managementListenAddress: ":15000",
      tlsPort: 443,
      httpPort: 80,
    };
    const config = { pebble: { ...ports, certificate, privateKey } };
    writeFileSync(`${folder}/pebble.json`, JSON.stringify(config));
    // By default it dawdles and rejects good requests, at random.
    const env = { ...process.env, PEBBLE_VA_NOSLEEP: "1", PEBBLE_WFE_NONCEREJECT: "0" };
    host.spawn("pebble", ["-config", `${folder}/pebble.json`], { env, stdio: "ignore" });

    const curl = "curl --insecure --noproxy * --fail --retry 60 --retry-delay 1 --retry-all-errors";
    const get = (url) =>
      execFileSync("nsenter", ["--net", "--target", host.pid, ...curl.split(" "), url], {
        stdio: "pipe",
      });
    get("https://127.0.0.1/dir");
    writeFileSync(`${folder}/acme.crt`, get("https://127.0.0.1:15000/roots/0"));
    pebble.roots = [own.cert, `${folder}/acme.crt`];
    /** For `SSL_CERT_FILE`. */
    pebble.bundle = `${folder}/bundle.crt`;
    writeFileSync(pebble.bundle, execFileSync("cat", pebble.roots));
    return pebble;
  }

  /** A certificate and key for a server that does not speak ACME. */
  certify(name) {
    return certify(this.folder, name, "root");
  }

  /** Has the browser whose certificate database is in `folder` trust this authority. */
  trustIn(folder) {
    mkdirSync(folder, { recursive: true });
    execFileSync("certutil", ["-d", `sql:${folder}`, "-N", "--empty-password"]);
    for (const root of this.roots)
      execFileSync("certutil", ["-d", `sql:${folder}`, "-A", "-t", "C,,", "-n", root, "-i", root]);
  }
}
