// Real relays with gateways, behind network.py's line. The caller must be in a network namespace of its own.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { createHash, randomBytes, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { openSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { ROOT, until } from "./lab.js";

/** @import { ChildProcess, SpawnOptions } from "node:child_process" */

export const HOST = "10.0.0.1";
export const SITES = ["london", "paris", "frankfurt", "madrid", "oslo"];

/** A relay's own UDP ports start here. Its gateway is 5 above, and its API 8. @param {string} site */
export const portOf = (site) => 7000 + 10 * SITES.indexOf(site);

/** Starts a process that ends when this one does. @type {(words: string[], options: SpawnOptions) => ChildProcess} */
export function start(words, options) {
  const child = spawn("setpriv", ["--pdeathsig", "KILL", ...words], options);
  after(() => child.kill("SIGKILL"));
  return child;
}

/** Writes NAME.pem and NAME.key, and returns the hash by which Chromium can trust them. @param {string} name */
export function makeCertificate(name) {
  const words = `req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=${randomBytes(4).toString("hex")}`;
  const files = ["-keyout", `${name}.key`, "-out", `${name}.pem`];
  execFileSync("openssl", [...words.split(" "), "-addext", `subjectAltName=IP:${HOST}`, ...files], {
    stdio: "ignore",
  });
  const key = new X509Certificate(readFileSync(`${name}.pem`)).publicKey.export({
    type: "spki",
    format: "der",
  });
  return createHash("sha256").update(key).digest("base64");
}

/** @type {(token: string, origin: string) => string} */
const meshFile = (token, origin) => `
secret = "${randomBytes(32).toString("hex")}"
token = "${token}"
origins = ["${origin}"]
${SITES.map(
  (site, index) => `
[[sites]]
name = "${site}"
[[relays]]
id = ${index + 1}
name = "${site}"
site = "${site}"
threads = ${index === 0 ? 2 : 1}
address = "${HOST}:${portOf(site)}"
gateway = "${HOST}:${portOf(site) + 5}"
gateway_certificate = "gateway.pem"
gateway_key = "gateway.key"
api = "${HOST}:${portOf(site) + 8}"
api_plain_http = true`,
).join("")}
`;

/** `folder` has gateway.pem and gateway.key. @param {string} folder @param {string} origin */
export async function startMesh(folder, origin) {
  const line = start(["/usr/bin/python3", join(ROOT, "tests/web/network.py")], {
    stdio: ["pipe", "pipe", "inherit"],
  });
  assert(line.stdout);
  /** @type {[string, string]} */
  const [relaysNamespace, thirdNamespace] = JSON.parse(String((await once(line.stdout, "data"))[0]));
  const token = randomBytes(16).toString("hex");
  writeFileSync(join(folder, "mesh.toml"), meshFile(token, origin), { mode: 0o600 });
  /** @type {Map<string, ChildProcess>} */
  const running = new Map();
  after(() => {
    for (const relay of running.values()) relay.kill("SIGKILL");
  });

  /** @param {{loss?: number, without_udp?: number[], silent_ports?: number[]}} conditions */
  const set = (conditions) => line.stdin?.write(`${JSON.stringify(conditions)}\n`);
  /** @type {(site: string, path: string, body?: object) => Promise<Response>} */
  const ask = (site, path, body) =>
    fetch(`http://${HOST}:${portOf(site) + 8}${path}`, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${token}` },
      body: body && JSON.stringify(body),
    });
  const silenceTheDead = () =>
    set({
      silent_ports: SITES.filter((site) => !running.has(site)).flatMap((site) =>
        [1, 2, 5].map((above) => portOf(site) + above),
      ),
    });

  /** Starts every relay that is not running. */
  async function revive() {
    for (const site of SITES.filter((name) => !running.has(name))) {
      const relay = [join(ROOT, "build/bin/tidewater"), "relay", "--mesh", "mesh.toml", "--name", site];
      const words = ["--pdeathsig", "KILL", "nsenter", `--net=${relaysNamespace}`, ...relay];
      const log = openSync(join(folder, `${site}.log`), "a");
      running.set(site, spawn("setpriv", words, { cwd: folder, stdio: ["ignore", log, log] }));
    }
    silenceTheDead();
    for (const site of SITES)
      await until(`${site} is ready`, async () => (await ask(site, "/readyz").catch(() => null))?.ok);
  }
  await revive();

  return {
    set,
    revive,
    /** Those whose relays are running. */
    sites: () => [...running.keys()],
    /** The words that run a command at 10.0.0.3. */
    atThirdHost: ["nsenter", `--net=${thirdNamespace}`],
    /** As when its machine stops: players get no reset. @param {string} site */
    kill(site) {
      const relay = running.get(site);
      running.delete(site);
      silenceTheDead();
      relay?.kill("SIGKILL");
    },
    /** Asks until the mesh is not unavailable. @type {(path: string, body?: object) => Promise<any>} */
    api: (path, body) =>
      until(`${path} is answered`, async () => {
        const response = await ask([...running.keys()][0], path, body);
        const answer = await response.json();
        assert(response.ok || response.status === 503, JSON.stringify(answer));
        return response.ok && answer;
      }),
    /** The sum of a series over the relays. @param {string} name */
    async metric(name) {
      const pages = await Promise.all(
        [...running.keys()].map(async (site) => (await ask(site, "/metrics")).text()),
      );
      return pages.reduce(
        (sum, page) => sum + Number(new RegExp(`^tidewater_${name} (.*)`, "m").exec(page)?.[1]),
        0,
      );
    },
    reload() {
      for (const relay of running.values()) relay.kill("SIGHUP");
    },
  };
}
