// The npm package, installed from its tarball outside the checkout, against real relays on a lossy line.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { copyFileSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { afterEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { HOST, makeCertificate, portOf, SITES, start, startMesh } from "./gateway_mesh.js";
import { buildSite, folder, ORIGIN, serveSite } from "./gateway_site.js";
import { launchChromium, until } from "./lab.js";

/** @typedef {typeof import("./gateway_page.js")} Script */
/** @typedef {Pick<Script["record"], "confirmed" | "happenings" | "outcome">} Seen */

buildSite();
serveSite();
const trusted = ["gateway", "renewed"].map((name) => makeCertificate(join(folder, name)));
const mesh = await startMesh(folder, ORIGIN);
const browser = await launchChromium(
  `--ignore-certificate-errors-spki-list=${trusted}`,
  "--webtransport-developer-mode",
  "--no-proxy-server",
);
/** @type {string[]} */
const faults = [];
afterEach(async () => {
  for (const context of browser.contexts()) await context.close();
  mesh.set({ loss: 0, without_udp: [] });
  await mesh.revive();
  assert.deepEqual(faults.splice(0), []);
});

async function openTab(origin = ORIGIN, from = browser) {
  const page = await from.newPage({ viewport: { width: 64, height: 64 } });
  page.on("pageerror", (error) => faults.push(error.message));
  await page.goto(`${origin}/index.html`);
  const script = await page.evaluateHandle(
    (path) => /** @type {Promise<Script>} */ (import(path)),
    "/page.js",
  );
  return {
    page,
    script,
    /** @param {Parameters<Script["open"]>} words */
    open: (...words) => script.evaluate((own, given) => own.open(...given), words),
    record: () =>
      script
        .evaluate((own) => JSON.stringify(own.record))
        .then((text) => /** @type {Script["record"]} */ (JSON.parse(text))),
    count: () => script.evaluate((own) => own.record.confirmed.length),
    gateway: () => script.evaluate((own) => own.client.gateway()),
  };
}

/** @param {string} ticket @param {string[]} where */
function startNative(ticket, where = []) {
  const player = start([...where, join(folder, "player")], { env: { ...process.env, TICKET: ticket } });
  /** @type {Seen} */
  const seen = { confirmed: [], happenings: [], outcome: "" };
  assert(player.stdout);
  createInterface(player.stdout).on("line", (line) => {
    const [epoch, tick, hash] = line.split(" ").slice(1).map(Number);
    if (line.startsWith("confirmed ")) seen.confirmed.push({ epoch, tick, hash, ms: performance.now() });
    if (line.startsWith("no way in: ")) seen.happenings.push(line);
    if (line.startsWith("result ")) seen.outcome = line.slice("result ".length);
  });
  const gateway = async () => {
    const [program, ...words] = [...where, "ss", "-HtniO", "state", "established", "dst", HOST];
    const peers = [
      ...String(execFileSync(program, words)).matchAll(
        /(10\.0\.0\.1:\d+).*? lastrcv:(\d+)|(10\.0\.0\.1:\d+)/g,
      ),
    ];
    // The spare one hears something only once a second.
    const [latest] = peers.sort((a, b) => Number(a[2] ?? 0) - Number(b[2] ?? 0));
    return latest ? { url: latest[1] ?? latest[3] } : null;
  };
  return { gateway, record: async () => seen, count: async () => seen.confirmed.length };
}

/** Sites are nearest in the order of SITES. @param {number} count @returns {Promise<{path: string, tickets: string[]}>} */
async function createMatch(count) {
  const rtt_ms = Object.fromEntries(SITES.map((site, index) => [site, 20 + 5 * index]));
  const players = Array.from({ length: count }, (_, index) => ({ team: index % 2, rtt_ms }));
  const created = await mesh.api("/v1/matches", { players, pin: SITES[0] });
  const tickets = created.players.map((/** @type {{ticket: string}} */ player) => player.ticket);
  return { path: `/v1/matches/${created.match}`, tickets };
}

/** @type {(clients: {count(): Promise<number>}[], states: number) => Promise<void>} */
async function allConfirm(clients, states) {
  const before = await Promise.all(clients.map((client) => client.count()));
  for (const [index, client] of clients.entries())
    await until(
      `client ${index} confirms ${states} more states`,
      async () => (await client.count()) >= before[index] + states,
    );
}

/** @param {{gateway(): Promise<{url: string} | null>}} client */
async function wayIn(client) {
  const url = (await client.gateway())?.url;
  return SITES.find((site) => url?.endsWith(`:${portOf(site) + 5}`));
}

/** @param {Seen["confirmed"]} states */
const longestGap = (states) =>
  Math.max(...states.slice(1).map((state, index) => state.ms - states[index].ms));

test("every kind of client confirms the same states through the deaths of the authority and of its way in", async (t) => {
  const { path, tickets } = await createMatch(5);
  mesh.set({ without_udp: [3] });
  const tabs = await Promise.all([openTab(), openTab(), openTab(), openTab()]);
  const [quic, tcp, manual, spectator] = tabs;
  await quic.open("player", tickets[0], { transports: ["webtransport"] });
  await tcp.open("player", tickets[1], { transports: ["websocket"] });
  await manual.script.evaluate((own, ticket) => own.followTheManual(ticket), tickets[2]);
  await spectator.open("spectator", (await mesh.api(`${path}/spectator-tickets`, {})).tickets[0]);
  const players = {
    quic,
    tcp,
    manual,
    udp: startNative(tickets[3]),
    blocked: startNative(tickets[4], mesh.atThirdHost),
  };
  const clients = [...Object.values(players), spectator];
  await allConfirm(clients, 30);
  mesh.set({ loss: 0.02 });
  await allConfirm(clients, 60);

  /** @param {() => Promise<string | undefined>} choose */
  const killWhenWhole = async (choose) => {
    if (mesh.sites().length < 4) await mesh.revive();
    await until("the match is whole", async () => {
      const { whole, seats } = await mesh.api(path);
      return whole && seats.every((/** @type {{site: string}} */ seat) => mesh.sites().includes(seat.site));
    });
    mesh.kill((await choose()) ?? assert.fail("no relay to kill"));
    await allConfirm(clients, 60);
  };
  await killWhenWhole(async () => (await mesh.api(path)).seats[0].site);
  for (let spared = [quic, tcp, players.blocked]; spared.length > 0; ) {
    await killWhenWhole(async () => {
      const ways = await Promise.all(spared.map(wayIn));
      spared = spared.filter((_, index) => ways[index] !== ways[0]);
      return ways[0];
    });
  }

  await mesh.api(`${path}/end`, {});
  for (const client of clients) await until("a client closes", async () => (await client.record()).outcome);
  const result = await mesh.api(`${path}/result`);
  const history = new Map();
  for (const client of clients) {
    const { confirmed, outcome } = await client.record();
    assert.equal(outcome, result.outcome_text);
    for (const { tick, hash } of confirmed) {
      assert.equal(history.get(tick) ?? hash, hash, `two states for tick ${tick}`);
      history.set(tick, hash);
    }
  }
  for (const [name, player] of Object.entries(players)) {
    const { confirmed } = await player.record();
    const gap = longestGap(confirmed);
    t.diagnostic(`${name}: the longest gap is ${gap.toFixed(0)} ms`);
    assert(gap < 1000, `${name} waited ${gap} ms`);
    assert(new Set(confirmed.map((state) => state.epoch)).size > 1, `${name} saw no takeover`);
  }
  for (const tab of [quic, tcp, manual]) {
    const { verdicts } = await tab.record();
    assert(verdicts.every((verdict, index) => verdict.seq === verdicts[0].seq + index));
    const applied = verdicts.filter((verdict) => verdict.fate === "applied").length;
    t.diagnostic(`${applied} of ${verdicts.length} inputs were applied`);
    assert(applied > verdicts.length / 2);
  }
  assert((await manual.record()).predictedMost > 0, "the game's predict never ran");
});

test("a page prefers WebTransport, and takes WebSocket where UDP is blocked", async () => {
  const { tickets } = await createMatch(1);
  const tab = await openTab();
  await tab.open("player", tickets[0]);
  await until("it uses WebTransport", async () => (await tab.gateway())?.transport === "webtransport");
  await allConfirm([tab], 10);
  mesh.set({ without_udp: [2] });
  await allConfirm([tab], 30);
  assert.equal((await tab.gateway())?.transport, "websocket");
});

test("a native client takes WebSocket within 2 s of losing UDP, returns, and says when it has neither", async (t) => {
  const native = startNative((await createMatch(1)).tickets[0], mesh.atThirdHost);
  await allConfirm([native], 60);
  assert.equal(await native.gateway(), null);
  mesh.set({ without_udp: [3] });
  await allConfirm([native], 60);
  assert(await native.gateway());
  mesh.set({ without_udp: [] });
  await until("it is back on UDP", async () => !(await native.gateway()));
  await allConfirm([native], 30);
  const gap = longestGap((await native.record()).confirmed);
  t.diagnostic(`the longest gap is ${gap.toFixed(0)} ms`);
  assert(gap < 2000);

  const cut = performance.now();
  mesh.set({ without_udp: [3], silent_ports: SITES.map((site) => portOf(site) + 5) });
  const complaint = await until("it complains", async () => (await native.record()).happenings[0]);
  assert.match(complaint, /no relay answers by UDP.*wss:.*does not answer/);
  assert(performance.now() - cut < 10000);
});

test("a ping times every site that is up", async () => {
  const { ticket } = await mesh.api("/v1/ping-tickets", {});
  mesh.set({ silent_ports: [portOf("oslo") + 5] });
  const tab = await openTab();
  const times = await tab.script.evaluate((own, text) => own.ping(text), ticket);
  assert.deepEqual(Object.keys(times), SITES);
  for (const site of SITES) assert((times[site] ?? 0) >= 19, JSON.stringify(times));
});

test("a hidden tab stays in its match, and a frozen one comes back", async () => {
  const { path, tickets } = await createMatch(2);
  const [hidden, frozen] = await Promise.all([openTab(), openTab()]);
  await hidden.open("player", tickets[0]);
  await frozen.open("player", tickets[1]);
  await allConfirm([hidden, frozen], 10);
  await hidden.script.evaluate((own) => own.hide(0));
  await sleep(500);
  const tools = await frozen.page.context().newCDPSession(frozen.page);
  await tools.send("Debugger.enable");
  let paused = false;
  tools.once("Debugger.paused", () => {
    paused = true;
  });
  await until("the browser has frozen it", () => tools.send("Debugger.pause").then(() => paused));
  await until("the frozen tab times out", async () => !(await mesh.api(path)).players[1].present);
  assert((await mesh.api(path)).players[0].present);
  await tools.send("Debugger.resume");
  await hidden.script.evaluate((own) => Object.assign(own.tab, { hidden: false }));
  for (const tab of [hidden, frozen]) {
    const { submitted } = await tab.record();
    await until("inputs are applied again", async () =>
      (await tab.record()).verdicts.slice(submitted).some((verdict) => verdict.fate === "applied"),
    );
  }
});

test("a hidden tab outlasts its gateway (F291)", async () => {
  const { path, tickets } = await createMatch(2);
  const [hidden, witness] = [await openTab(), startNative(tickets[1])];
  await hidden.open("player", tickets[0], { transports: ["websocket"] });
  await allConfirm([hidden, witness], 30);
  await hidden.script.evaluate((own) => own.hide(5));
  await allConfirm([witness], 30);
  mesh.kill((await wayIn(hidden)) ?? assert.fail("it has no gateway"));
  // A player times out after 300 ticks.
  for (let ticks = 0; ticks < 450; ticks += 15) {
    await allConfirm([witness], 15);
    assert((await mesh.api(path)).players[0].present);
  }
});

test("a wrong ticket, origin or certificate is named", async () => {
  const { tickets } = await createMatch(1);
  await assert.rejects((await openTab()).open("player", tickets[0].slice(4)), /checksum is wrong/);
  await assert.rejects((await openTab()).open("spectator", tickets[0]), /this is a player's ticket/);
  const stranger = await openTab("http://localhost:8000");
  for (const transport of /** @type {const} */ (["webtransport", "websocket"]))
    await assert.rejects(
      stranger.open("player", tickets[0], { transports: [transport] }),
      /`origins` does not list http:\/\/localhost:8000/,
    );
  const wary = await openTab(ORIGIN, await launchChromium("--no-proxy-server"));
  await assert.rejects(
    wary.open("player", tickets[0]),
    /wss:\/\/10.0.0.1:7005: .*does not trust its certificate/,
  );
});

test("a page learns the match's build, and is refused by one that it does not understand (F1311)", async () => {
  const { path, tickets } = await createMatch(1);
  const watching = (await mesh.api(`${path}/spectator-tickets`, {})).tickets[0];
  const [player, newer, stranger] = [await openTab(), await openTab(), await openTab()];
  await player.open("player", tickets[0], { game: "skyline-brawl", dialect: [0, 1] });
  await newer.open("player", tickets[0], { dialect: 1 });
  await stranger.open("spectator", watching, { game: "chess" });
  await allConfirm([player], 30);
  const build = await player.script.evaluate((own) => own.client.build());
  assert.deepEqual([build.game, build.version.length, build.dialect], ["skyline-brawl", 32, 0]);
  assert.match((await newer.record()).outcome, /runs dialect 0 of skyline-brawl .* understands dialect 1/);
  assert.match((await stranger.record()).outcome, /this client is for "chess"/);
});

test("a certificate is renewed, and no connection is dropped", async () => {
  const { tickets } = await createMatch(2);
  const tabs = await Promise.all([openTab(), openTab()]);
  await tabs[0].open("player", tickets[0], { transports: ["webtransport"] });
  await tabs[1].open("player", tickets[1], { transports: ["websocket"] });
  await allConfirm(tabs, 30);
  // From here on, neither can open a connection.
  for (const tab of tabs) await tab.page.evaluate("WebSocket = WebTransport = { OPEN: WebSocket.OPEN }");
  for (const kind of ["pem", "key"])
    copyFileSync(join(folder, `renewed.${kind}`), join(folder, `gateway.${kind}`));
  mesh.reload();
  const renewed = new X509Certificate(readFileSync(join(folder, "renewed.pem"))).fingerprint256;
  for (const site of SITES) {
    await until(`${site} has the new certificate`, async () => {
      const socket = connect({ host: HOST, port: portOf(site) + 5, rejectUnauthorized: false });
      await once(socket, "secureConnect");
      const served = socket.getPeerCertificate().fingerprint256;
      socket.destroy();
      return served === renewed;
    });
  }
  await allConfirm(tabs, 60);
  assert((await mesh.metric("gateway_tunnels")) >= tabs.length);
});
