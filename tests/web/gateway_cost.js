// A benchmark: scripts/test-web tests/web/gateway_cost.js prints the relays' CPU time for a player on each
// transport, less what the same mesh uses when empty. PLAYERS sets how many. Relays get the first four cores.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { HOST, makeCertificate, portOf, SITES } from "./gateway_mesh.js";
import { buildSite, folder, ORIGIN, serveSite } from "./gateway_site.js";
import { launchChromium, ROOT, until } from "./lab.js";

const PLAYERS = Number(process.env.PLAYERS ?? 300);
const PLAYERS_PER_BROWSER = 50;
const MEASURED_S = 10;
const TOKEN = randomBytes(16).toString("hex");
const [first, last] =
  /Cpus_allowed_list:\s*(\d+)-(\d+)/.exec(readFileSync("/proc/self/status", "utf8"))?.slice(1).map(Number) ??
  [];

execFileSync("ip", ["-batch", "-"], { input: `link set lo up\naddr add ${HOST} dev lo\n` });
buildSite();
serveSite();
execFileSync("taskset", ["-apc", `${first + 4}-${last}`, `${process.pid}`]);
const trusted = makeCertificate(join(folder, "gateway"));

/** Three relays hold seats. Each has a gateway, and the first two have an entry relay beside them. @param {string} way */
const meshFile = (way) => `secret = "${randomBytes(32).toString("hex")}"\ntoken = "${TOKEN}"
sites = [${SITES.slice(0, 3).map((site) => `{name = "${site}"}`)}]
${SITES.map(
  (name, index) => `[[relays]]
id = ${index + 1}\nname = "${name}"\nsite = "${SITES[index % 3]}"\nentry = ${index >= 3}\ndata = "${way}/${name}"
address = "${HOST}:${portOf(name)}"\napi = "127.0.0.1:${portOf(name) + 8}"
${index < 3 ? `gateway = "${HOST}:${portOf(name) + 5}"\ngateway_certificate = "gateway.pem"\ngateway_key = "gateway.key"` : ""}
`,
).join("")}`;

/** @type {(path: string, body?: object) => Promise<any>} */
const api = (path, body) =>
  until(`${path} is answered`, async () => {
    const request = {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${TOKEN}` },
      body: JSON.stringify(body),
    };
    const response = await fetch(`http://127.0.0.1:${portOf(SITES[0]) + 8}${path}`, request).catch(
      () => null,
    );
    return response?.ok && response.json();
  });

/** In nanoseconds, with its descendants. @type {(pid: string, thread: RegExp) => number} */
function cpuTime(pid, thread) {
  return readdirSync(`/proc/${pid}/task`).reduce((sum, task) => {
    const read = (/** @type {string} */ name) => readFileSync(`/proc/${pid}/task/${task}/${name}`, "utf8");
    const own = thread.test(read("comm")) ? Number.parseInt(read("schedstat"), 10) : 0;
    return [...(read("children").match(/\d+/g) ?? [])].reduce(
      (all, child) => all + cpuTime(child, thread),
      sum + own,
    );
  }, 0);
}

for (const way of /** @type {const} */ (["direct", "entry", "websocket", "webtransport"])) {
  test(way, async (t) => {
    /** @type {(words: string[], env?: Record<string, string>) => string} */
    const run = (words, env) => {
      const child = spawn("setpriv", ["--pdeathsig", "KILL", ...words], {
        cwd: folder,
        stdio: "ignore",
        env: { ...process.env, ...env },
      });
      t.after(() => child.kill("SIGKILL"));
      return String(child.pid);
    };
    await sleep(1000);
    writeFileSync(join(folder, "mesh.toml"), meshFile(way));
    const relay = [
      "taskset",
      "-c",
      `${first}-${first + 3}`,
      join(ROOT, "build/bin/tidewater"),
      "relay",
      "--mesh",
      "mesh.toml",
    ];
    const relays = SITES.map((name) => run([...relay, "--name", name]));
    /** Microseconds a second: of all threads, and of the gateways'. @param {number} seconds */
    const measure = async (seconds) => {
      const read = () =>
        [/./, /tw-gateway/].map((thread) => relays.reduce((sum, pid) => sum + cpuTime(pid, thread), 0));
      const before = read();
      await sleep(seconds * 1000);
      return read().map((ns, index) => (ns - before[index]) / 1000 / seconds);
    };
    await api("/v1/status");
    await sleep(2000);
    const empty = await measure(2);

    const player = {
      rtt_ms: { london: 5, paris: 10, frankfurt: 15 },
      entries: way === "entry" ? "nearest" : "none",
    };
    /** @type {{match: string, players: {ticket: string}[]}[]} */
    const matches = [];
    while (matches.length < PLAYERS / 10)
      matches.push(await api("/v1/matches", { players: Array(10).fill(player) }));
    const tickets = matches.flatMap((match) => match.players.map(({ ticket }) => ticket));
    const browse = async (/** @type {string[]} */ some) => {
      const browser = await launchChromium(
        `--ignore-certificate-errors-spki-list=${trusted}`,
        "--webtransport-developer-mode",
        "--no-proxy-server",
      );
      t.after(() => browser.close());
      const page = await browser.newPage({ viewport: { width: 64, height: 64 } });
      await page.goto(`${ORIGIN}/index.html`);
      await page.evaluate(
        `import("/page.js").then((own) => own.playMany(${JSON.stringify(some)}, "${way}"))`,
      );
    };
    if (way === "direct" || way === "entry")
      for (const ticket of tickets.splice(0)) run(["./player"], { TICKET: ticket });
    await Promise.all(
      Array.from({ length: Math.ceil(tickets.length / PLAYERS_PER_BROWSER) }, () =>
        browse(tickets.splice(0, PLAYERS_PER_BROWSER)),
      ),
    );

    await sleep(3000);
    const [all, gateways] = (await measure(MEASURED_S)).map((us, index) =>
      ((us - empty[index]) / PLAYERS / 60).toFixed(1),
    );
    for (const { match } of matches)
      assert(
        (await api(`/v1/matches/${match}`)).players.every(
          (/** @type {{present: boolean}} */ one) => one.present,
        ),
      );
    t.diagnostic(`${way}: ${all} µs for a player's tick, ${gateways} of them in gateways`);
  });
}
