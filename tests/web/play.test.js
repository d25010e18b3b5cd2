import assert from "node:assert/strict";
import { test } from "node:test";
import { count, figure, photograph, rises, startBrowser, startLab, until } from "./lab.js";

/** @import { Page } from "playwright-core" */
/** @import { Player, State } from "../../web/play/bridge.js" */

const lab = startLab("play", "scenarios/play.toml");
const [, url] = await lab.printed(/Play: +(\S+)/);
const visit = await startBrowser();

/** @type {(page: Page, what: string, holds: (me: Player) => boolean) => Promise<Player>} */
const untilPlayer = (page, what, holds) =>
  until(what, async () => {
    /** @type {State} */
    const { scene } = await (await page.waitForResponse(/\/frame\?/)).json();
    return scene && holds(scene.players[scene.me]) && scene.players[scene.me];
  });

/** The rail is not predicted, so a shot shows that the authority took the click. @param {Page} page */
async function fireRail(page) {
  const before = await untilPlayer(page, "the player is alive", (me) => me.alive);
  await page.locator("#arena").hover();
  await page.mouse.down({ button: "right" });
  await untilPlayer(page, "the rail has fired", (me) => me.rail_shot > before.rail_shot);
  await page.mouse.up({ button: "right" });
}

/** The page's match, and a way to call the API about it. @param {Page} page */
async function matchOf(page) {
  const link = new URL(String(await page.getByRole("link", { name: "console" }).getAttribute("href")));
  const [token, id] = link.hash.replace("#token=", "").split("&/match/");
  const headers = { Authorization: `Bearer ${token}` };
  const ask = async (suffix = "", method = "GET") =>
    (await fetch(`${link.origin}/v1/matches/${id}${suffix}`, { method, headers })).json();
  return { id, ask };
}

/** A blow to a group that is a seat short may rightly lose the match. @param {Page} page */
const untilWhole = (page) =>
  until("the group is whole", async () => (await (await matchOf(page)).ask()).whole);

test("the keyboard moves the player and the mouse fires", () =>
  visit(url, async (page) => {
    await rises(page, "Inputs on their tick", 10);
    await page.keyboard.down("KeyA");
    // No spawn is within 21 m of the middle.
    await untilPlayer(page, "the player has walked", (me) => me.alive && Math.abs(me.at[0] - 24) < 20);
    await page.keyboard.up("KeyA");
    await fireRail(page);
  }));

for (const button of ["Kill it", "Pause it"]) {
  test(`play goes on after "${button}"`, () =>
    visit(url, async (page) => {
      await rises(page, "Confirmed tick", 10);
      const epoch = await until("the blow lands", async () => {
        await page.getByRole("button", { name: button }).click({ trial: true });
        await untilWhole(page);
        const before = await count(page, "Epoch");
        const [reply] = await Promise.all([
          page.waitForResponse(/kill|pause/),
          page.getByRole("button", { name: button }).click(),
        ]);
        return (await reply.json()).struck && before;
      });
      await until("the epoch rises", async () => (await count(page, "Epoch")) > epoch);
      assert.match(await figure(page, "Last gap"), /^\d+ ms/);
      const gap = await count(page, "Last gap");
      await rises(page, "Confirmed tick", 60);
      await rises(page, "Inputs on their tick", 60);
      await until("the match is handed back", async () => (await count(page, "Epoch")) > epoch + 1);
      assert.ok((await count(page, "Longest gap")) >= gap, "the hand-back hid the failure's gap");
      await fireRail(page);
      await photograph(page, button.startsWith("Kill") ? "play" : "play-paused");
    }));
}

test("a request that fails costs a moment, not the game", () =>
  visit(url, async (page) => {
    await rises(page, "Confirmed tick", 10);
    await page.route(/\/frame\?/, (route) => route.abort(), { times: 1 });
    await page.waitForEvent("requestfailed");
    await rises(page, "Confirmed tick", 60);
  }));

test("the sliders shape the real client's link", () =>
  visit(url, async (page) => {
    await page.getByRole("slider", { name: "Delay" }).fill("60");
    await page.getByRole("slider", { name: "Jitter" }).fill("60");
    await page.getByRole("slider", { name: "Loss" }).fill("15");
    await until("verdicts show the delay", async () => (await count(page, "Input to verdict")) >= 120);
    await rises(page, "Of those, rewound in", 3);
    await rises(page, "Corrections", 3);
    await photograph(page, "play-lossy");
  }));

test("F738: a slider that was set with the mouse gives the arrow keys back", () =>
  visit(url, async (page) => {
    await page.getByRole("slider", { name: "Jitter" }).click();
    assert.equal(await page.locator("input:focus").count(), 0);
  }));

test("F738: a second tab takes the first one's sliders", () =>
  visit(url, async (page) => {
    await page.getByRole("slider", { name: "Jitter" }).fill("10");
    const opened = page.waitForEvent("popup");
    await page.evaluate((address) => void open(address), url);
    await (await opened).waitForFunction(
      () => document.getElementById("jitter_ms-shown")?.textContent === "10",
    );
    await (await opened).close();
  }));

test("when the match ends, another starts", () =>
  visit(url, async (page) => {
    await rises(page, "Confirmed tick", 10);
    const first = await matchOf(page);
    await until("the match is ending", async () => (await first.ask("/end", "POST")).state);
    await until("there is another match", async () => (await matchOf(page)).id !== first.id);
    await rises(page, "Inputs on their tick", 10);
  }));

test("without the token there is no play, and no fault button", async () => {
  const { origin } = new URL(url);
  assert.equal((await fetch(`${origin}/kill`, { method: "POST" })).status, 401);
  await visit(origin, (page) => page.getByText("open the whole address that the lab printed").waitFor());
});
