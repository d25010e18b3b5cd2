import assert from "node:assert/strict";
import { test } from "node:test";
import { count, figure, photograph, rises, startBrowser, startLab, until } from "./lab.js";

/** @import { Page } from "playwright-core" */

const MARKUP = `<img src=x onerror="document.title='hit'"><script>alert(1)</script></td>&amp; \${1} ☃`;

const lab = startLab("play", "scenarios/play.toml");
const [, playUrl, url, origin, token] = await lab.printed(/Play: +(\S+)\nConsole: ((\S+)\/#token=(\S+))/);
const visit = await startBrowser();

/** Repeats the call until it succeeds, as a backend would. @type {(path: string, body?: object) => Promise<{match: string}>} */
const post = (path, body) =>
  until(`${path} succeeds`, async () => {
    const headers = { Authorization: `Bearer ${token}` };
    const reply = await fetch(`${origin}/v1/${path}`, {
      method: "POST",
      headers,
      body: JSON.stringify(body),
    });
    return reply.ok && reply.json();
  });

/** @type {(page: Page, name: string) => import("playwright-core").Locator} */
const card = (page, name) => page.getByRole("region", { name, exact: true });

/** @type {(page: Page, text: string) => Promise<void>} */
async function find(page, text) {
  await page.getByRole("textbox", { name: "Find" }).fill(text);
  await page.getByRole("button", { name: "Find" }).click();
}

test("nothing is shown without a token of the mesh", () =>
  visit(origin, async (page) => {
    await page.getByLabel("API token").fill("not-the-token");
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByText("That token is not one of the mesh file's.").waitFor();
    assert.equal(await page.locator("main").innerText(), "");
    await photograph(page, "sign-in");

    await page.getByLabel("API token").fill(` ${token} `);
    await page.getByRole("button", { name: "Sign in" }).click();
    await until("all are heard", async () => (await figure(page, "Relays heard")) === "5 of 5");
    await page.getByRole("button", { name: "Sign out" }).click();
    await page.reload();
    await page.getByLabel("API token").waitFor();
  }));

test("F738: a link can carry a token that has to be escaped", () =>
  visit(origin, async (page) => {
    const asked = page.waitForRequest("**/v1/status");
    await page.goto(`${origin}/#token=${encodeURIComponent('a"b')}`);
    const { authorization } = (await asked).headers();
    assert.equal(authorization, 'Bearer a"b');
  }));

test("the browser refuses to turn any string into markup", () =>
  visit(url, async (page) => {
    page.removeAllListeners("console");
    await assert.rejects(
      page.evaluate(() => document.body.insertAdjacentHTML("beforeend", "<b></b>")),
      /TrustedHTML/,
    );
    assert.ok(!page.url().includes(token));
  }));

test("a name full of markup stays text, in a live match and in its result", () =>
  visit(url, async (page) => {
    const players = [MARKUP, "grace"].map((name, team) => ({ name, team, rtt_ms: { paris: 5 } }));
    const { match } = await post("matches", { reference: MARKUP, players });
    const check = async () => {
      await card(page, "Players").getByRole("cell", { name: MARKUP, exact: true }).waitFor();
      await card(page, "Who lagged").getByRole("cell", { name: MARKUP, exact: true }).waitFor();
      await card(page, "Who lagged").getByText("It never joined.").first().waitFor();
      await page.getByText(`Reference: ${MARKUP}`).waitFor();
      assert.equal(await page.locator("main img, main script").count(), 0);
      assert.equal(await page.title(), "Tidewater console");
    };
    await find(page, ` ${match.toUpperCase()} `);
    await check();
    await until("its first 12 digits find it", async () => {
      await page.getByRole("link", { name: "Tidewater" }).click();
      await find(page, match.slice(0, 12));
      await page.getByRole("heading", { name: /^Match / }).waitFor();
      return page.url().endsWith(match);
    });
    await check();
    await post(`matches/${match}/end`);
    await until("the result shows", async () => (await figure(page, "State")) === "saved");
    await check();
    await photograph(page, "result");

    await find(page, MARKUP);
    await page.getByRole("heading", { name: MARKUP }).waitFor();
    await find(page, "0".repeat(32));
    await page.getByText("There is no such match.").waitFor();
  }));

test("a result shows who was kicked and who was replaced", () =>
  visit(url, async (page) => {
    const players = ["ada", "grace"].map((name, team) => ({ name, team, rtt_ms: { paris: 5 } }));
    const { match } = await post("matches", { players });
    await post(`matches/${match}/replace`, { order_id: "a", player: 0, name: "alan" });
    await post(`matches/${match}/kick`, { order_id: "b", player: 1 });
    await find(page, match);
    await card(page, "Players").getByRole("row", { name: "grace kicked" }).waitFor();
    await post(`matches/${match}/end`);
    await card(page, "Replaced players").getByRole("row", { name: "ada alan" }).waitFor();
    await card(page, "Players").getByRole("cell", { name: "grace (kicked)" }).waitFor();
    await photograph(page, "result-orders");

    await page.route("**/v1/matches/*", (route) => route.fulfill({ json: { state: "presumed_lost" } }));
    await page.reload();
    assert.equal(await figure(page, "State"), "presumed lost");
  }));

/** Changes the fields of every answer to a path. @type {(page: Page, path: string, fields: () => object) => Promise<unknown>} */
const amend = (page, path, fields) =>
  page.route(path, async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), ...fields() } }),
  );

test("Drain warns of the page's own relay, is forgotten at a restart, and is not offered to a reader", () =>
  visit(url, async (page) => {
    const own = await page.locator("main .row").first().getByRole("link").innerText();
    let restarted = {};
    await amend(page, `**/v1/relays/${own}?*`, () => restarted);
    await page.route("**/drain", (route) => route.fulfill({ json: { draining: true } }));
    await page.goto(`${origin}/#/relay/${own}`);
    const asked = page.waitForEvent("dialog").then((dialog) => dialog.accept().then(() => dialog.message()));
    await page.getByRole("button", { name: "Drain" }).click();
    assert.match(await asked, /serves this page/);
    await page.getByRole("status").waitFor();
    assert.ok(await page.getByRole("button", { name: "Drain" }).isDisabled());
    restarted = { draining: true, drain_waits_for: "3 matches to end" };
    await card(page, "Its drain waits for").getByText("3 matches to end").waitFor();
    restarted = { uptime_us: 0 };
    await page.getByRole("status").waitFor({ state: "detached" });

    await amend(page, "**/v1/status", () => ({ token_scope: "read" }));
    await page.reload();
    await figure(page, "Up for");
    assert.equal(await page.getByRole("button", { name: "Drain" }).count(), 0);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  }));

test("a short id is not called unknown while a relay fails to answer", () =>
  visit(url, async (page) => {
    await page.route("**/v1/relays/*", (route) => route.fulfill({ body: "no JSON" }));
    await page.goto(`${origin}/#/starting/0123abcd`);
    await card(page, "State unknown").waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await card(page, "Not found").waitFor();
  }));

test("from the map to a match, whose authority is drained and then shown as such", () =>
  visit(playUrl, async (play) => {
    const match = String(await play.getByRole("link", { name: "console" }).getAttribute("href")).slice(-32);
    await play.getByRole("slider", { name: "Jitter" }).fill("90");
    await play.getByRole("slider", { name: "Loss" }).fill("15");
    await rises(play, "Confirmed tick", 10);
    await play.close();

    await visit(url, async (page) => {
      await until("a match is counted", async () => (await count(page, "Matches")) >= 1);
      assert.equal(await card(page, "Map").locator("circle").count(), 5);
      await photograph(page, "mesh");
      await card(page, "Map").getByRole("link", { name: "london" }).click();
      await page.getByRole("heading", { name: "Site london" }).waitFor();
      await card(page, "Relays").getByRole("link", { name: "london-1" }).click();
      await rises(page, "Up for", 3);
      assert.ok((await count(page, "Disk free")) > 0);
      assert.match(await figure(page, "Link"), /clear|used/);
      await photograph(page, "relay");
      await card(page, "Matches that it leads").getByTitle(match).click();
      await card(page, "Players").getByRole("cell", { name: "you" }).waitFor();
      for (const tone of ["good", "warn", "accent"]) await page.locator(`.strip .${tone}`).first().waitFor();

      await card(page, "Seats").getByRole("link", { name: "london-1" }).click();
      page.once("dialog", (dialog) => dialog.accept());
      await page.getByRole("button", { name: "Drain" }).click();
      await page.getByRole("status").waitFor();
      await card(page, "Drained").waitFor();
      await lab.printed(/london-1 exited with status 0/);
      await photograph(page, "relay-unknown");

      await find(page, match);
      await card(page, "Failovers").getByText("london-1").first().waitFor();
      assert.ok((await count(page, "Epoch")) > 1);
      await card(page, "Players")
        .getByRole("row", { name: /^you \w+ \d+ ms/ })
        .waitFor();
      await photograph(page, "match");

      await page.getByRole("link", { name: "Tidewater" }).click();
      await card(page, "Relays")
        .getByRole("row", { name: /london-1 drained( unknown){6}/ })
        .waitFor();
      await card(page, "Sites").getByRole("row", { name: "london drained" }).waitFor();
      await card(page, "Map").getByText("drained").first().waitFor({ state: "attached" });
      await photograph(page, "mesh-unknown");
    });
  }));

test("an entry relay, which has no room for matches, is not called full", () =>
  visit(origin, async (page) => {
    const well = {
      up: true,
      draining: false,
      same_mesh: true,
      rtt_ms: 5,
      busy: 0,
      leading: 0,
      standing_by: 0,
    };
    const peers = [
      { ...well, relay: "door", site: "edge", entry: true, room: 0, spare_cores: 0.5 },
      { ...well, relay: "seat", site: "core", entry: false, room: 0, spare_cores: 0.5 },
    ];
    const sites = peers.map(({ site }, i) => ({ site, latitude: 50, longitude: 5 * i }));
    await page.route("**/v1/**", (route) =>
      route.fulfill({ json: { relay: "seat", site: "core", sites, peers } }),
    );
    await page.getByLabel("API token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    const rows = card(page, "Relays").getByRole("row");
    assert.match(await rows.nth(1).innerText(), /seat\s+full/);
    assert.match(await rows.nth(2).innerText(), /door\s+up/);
    const edge = await card(page, "Sites").getByRole("row", { name: "edge" }).innerText();
    assert.doesNotMatch(edge, /\b0\.50?\b/, "F737: its cores count as left for matches");
    assert.doesNotMatch(edge, /unknown/, "F1312: what it cannot have is called unknown");

    Object.assign(peers[1], { site: "edge", up: false });
    await page.locator(".map text", { hasText: "only entry relays heard" }).waitFor();
    assert.match(await figure(page, "Matches"), /≥/);
    Object.assign(peers[1], { draining: true, drained: true });
    await until("F738: a drained relay hides no match", async () => !/≥/.test(await figure(page, "Matches")));
  }));

test("F737: a joined relay that has drained is told from one that died amid its drain", async () => {
  for (const { departed, title } of [
    { departed: [7], title: "Drained" },
    { departed: [], title: "Last heard draining" },
  ]) {
    await visit(origin, async (page) => {
      const guest = { relay: "guest", id: 7, site: "core", joined: true, up: true, draining: true };
      const mesh = { relay: "seat", site: "core", sites: [], peers: [guest], departed: [] };
      await page.route("**/v1/status", (route) => route.fulfill({ json: mesh }));
      await page.route("**/v1/relays/**", (route) =>
        route.fulfill({ status: 404, json: { error: { code: "not_found", message: "no such relay" } } }),
      );
      await page.getByLabel("API token").fill(token);
      await page.getByRole("button", { name: "Sign in" }).click();
      await page.getByRole("link", { name: "guest" }).click();
      await page.getByText("no such relay").waitFor();
      Object.assign(mesh, { peers: [], departed });
      assert.doesNotMatch(await card(page, title).innerText(), /disk/);
      await page.route("**/v1/**", (route) => route.fulfill({ body: "a proxy's page" }));
      await card(page, "State unknown").waitFor();
    });
  }
});

test("F737: a joined relay's clean drain still shows on a page that never saw it", () =>
  visit(origin, async (page) => {
    const last_departed = [{ relay: "guest", id: 7 }];
    const mesh = { relay: "seat", site: "core", sites: [], peers: [], departed: [], last_departed };
    await page.route("**/v1/status", (route) => route.fulfill({ json: mesh }));
    await page.getByLabel("API token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.goto(`${origin}/#/relay/guest`);
    await card(page, "Drained").waitFor();
  }));

test("a mesh of 1,000 relays and 120,000 matches takes one call and a page of bounded size", () =>
  visit(origin, async (page) => {
    const sites = Array.from({ length: 100 }, (_, i) => ({
      site: `site-${i}`,
      latitude: ((i * 37) % 100) - 40,
      longitude: ((i * 97) % 290) - 125,
      threads_wanted: 9 + (i % 3),
      threads_change: i % 3,
    }));
    const peers = Array.from({ length: 1000 }, (_, i) => ({
      relay: `relay-${i}`,
      site: sites[i % 100].site,
      up: true,
      joined: i >= 100,
      draining: i === 999,
      ailing: i === 998 ? "stalls" : "",
      same_mesh: true,
      rtt_ms: i % 200,
      busy: (i % 80) / 100,
      leading: 120,
      standing_by: 240,
      room: 50,
      spare_cores: 0.5,
    }));
    const asked = new Set();
    await page.route("**/v1/**", (route) => {
      asked.add(new URL(route.request().url()).pathname);
      return route.fulfill({ json: { relay: "relay-0", site: "site-0", sites, peers } });
    });
    await page.getByLabel("API token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    assert.equal(await count(page, "Matches"), 120000);
    assert.deepEqual([...asked], ["/v1/status"]);
    assert.ok((await page.locator("main *").count()) < 4000);
    assert.match(
      await card(page, "Relays").getByRole("row").nth(1).innerText(),
      /relay-999\s+draining, joined/,
    );
    assert.match(await card(page, "Relays").getByRole("row").nth(2).innerText(), /relay-998\s+ailing/);
    assert.match(await card(page, "Sites").getByRole("row").nth(3).innerText(), /site-2\s.*\s9, wants 11\s/s);
    await photograph(page, "mesh-large");

    await page.route("**/v1/**", (route) => route.abort());
    await card(page, "State unknown").waitFor();
  }));
