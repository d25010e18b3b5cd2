import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { count, figure, photograph, startBrowser, startLab } from "./lab.js";

const lab = startLab("trial", "tests/web/trial.toml");
await lab.ended;
const visit = await startBrowser();

test("a trial's page shows its report, with the fault marked on each chart", () =>
  visit(pathToFileURL(join(lab.out, "report.html")).href, async (page) => {
    const report = JSON.parse(readFileSync(join(lab.out, "report.json"), "utf8"));
    assert.equal(await figure(page, "Results saved"), `${report.matches.saved} of ${report.matches.created}`);
    for (const name of ["Lateness", "Gaps in play", "Matches led", "Busy threads"]) {
      assert.equal(await page.getByRole("region", { name }).locator(".mark").count(), 1);
    }
    assert.match(
      String(
        await page.getByRole("region", { name: "Matches led" }).locator(".series").first().getAttribute("d"),
      ),
      /L/,
    );
    await page.getByRole("region", { name: "Faults" }).getByRole("cell", { name: "london-1" }).waitFor();
    await page
      .getByRole("region", { name: "Faults" })
      .getByRole("row", { name: /#1 2(\.\d)? s 4(\.\d)? s kill/ })
      .waitFor();
    await page.getByText(/^trial\.toml, seed 1, .* GMT$/).waitFor();
    await page.getByText("The charts leave nothing out.").waitFor();
    await photograph(page, "report");
  }));

test("a trial that lost its matches does not open in green", () => {
  const lost = join(lab.out, "lost.html");
  const page = readFileSync(join(lab.out, "report.html"), "utf8");
  writeFileSync(lost, page.replace(/"saved":\d+/, '"saved":0').replace('"held":true', '"held":false'));
  return visit(pathToFileURL(lost).href, async (shown) => {
    await shown.getByText("matches left no result").waitFor();
    assert.equal(await shown.locator("main > .row .good").count(), 0);
  });
});

test("F738: a cut link shows both its ends", () => {
  const cut = join(lab.out, "cut.html");
  const page = readFileSync(join(lab.out, "report.html"), "utf8");
  writeFileSync(cut, page.replace('"kind":"kill"', '"kind":"cut","peers":["paris-1"],"one_way":true'));
  return visit(pathToFileURL(cut).href, (shown) =>
    shown.getByRole("cell", { name: "london-1 from paris-1, one way" }).waitFor(),
  );
});

test("F738: the labels of faults that start together do not overlap", () => {
  const twice = join(lab.out, "twice.html");
  const page = readFileSync(join(lab.out, "report.html"), "utf8");
  const { faults } = JSON.parse(readFileSync(join(lab.out, "report.json"), "utf8"));
  writeFileSync(twice, page.replace('"faults":[', `"faults":[${JSON.stringify(faults[0])},`));
  return visit(pathToFileURL(twice).href, async (shown) => {
    const chart = shown.getByRole("region", { name: "Lateness" });
    const first = await chart.getByText("#1 kill").boundingBox();
    const second = await chart.getByText("#2 kill").boundingBox();
    assert.ok(first && second && first.y + first.height <= second.y);
  });
});

test("F738: a grow is a moment, names no relay early, and a late label fits", () => {
  const path = join(lab.out, "grown.html");
  const report = JSON.parse(readFileSync(join(lab.out, "report.json"), "utf8"));
  const faults = [
    { kind: "cut", at_s: 1, until_s: 2, relays: ["old", "new"] },
    { kind: "grow", at_s: 3, relays: ["new"] },
    { kind: "reconnect", at_s: report.timeline.duration_s, relays: [] },
  ];
  const text = JSON.stringify({ ...report, faults });
  const page = readFileSync(join(lab.out, "report.html"), "utf8");
  writeFileSync(
    path,
    page.replace(/(id="report"[^>]*>)[^<]*/, (_, tag) => tag + text),
  );
  return visit(pathToFileURL(path).href, async (shown) => {
    await shown.getByRole("cell", { name: "old", exact: true }).waitFor();
    const chart = shown.getByRole("region", { name: "Lateness" });
    assert.equal(await chart.locator(".span").nth(1).getAttribute("width"), "0");
    const label = await chart.getByText("#3 reconnect").boundingBox();
    const frame = await chart.locator("svg").first().boundingBox();
    assert.ok(label && frame && label.x + label.width <= frame.x + frame.width);
  });
});

test("the longest gap is the longest of every kind", async () => {
  const page = readFileSync(join(lab.out, "report.html"), "utf8");
  const report = JSON.parse(readFileSync(join(lab.out, "report.json"), "utf8"));
  const changes = [
    { failover: { ...report.failover, entry_gap_ms: { max: 99000 } } },
    { failover: { ...report.failover, handoff_gap_ms: { max: 99000 } } },
    { timeline: { ...report.timeline, gaps: [[1, 99000]] } },
  ];
  for (const change of changes) {
    const path = join(lab.out, "changed.html");
    const text = JSON.stringify({ ...report, ...change });
    writeFileSync(
      path,
      page.replace(/(id="report"[^>]*>)[^<]*/, (_, tag) => tag + text),
    );
    await visit(pathToFileURL(path).href, async (shown) => {
      assert.equal(await count(shown, "Longest gap"), 99000);
    });
  }
});
