// What the browser tests share: the lab's process, and Chromium.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

/** @import { Page } from "playwright-core" */

export const ROOT = fileURLToPath(new URL("../..", import.meta.url));
/** Only a failure waits this long. */
const PATIENCE_MS = 120000;

/** The folder goes as the process ends, unless a test has failed. @param {string} folder */
export function removeUnlessFailed(folder) {
  process.on("exit", (code) => {
    if (code || process.exitCode) console.error(`The test's files are in ${folder}`);
    else rmSync(folder, { recursive: true, maxRetries: 5 });
  });
}

/** Runs `tidewater-lab` with a fresh folder, until the file's tests are over. @param {string[]} words */
export function startLab(...words) {
  const out = mkdtempSync(join(tmpdir(), "tidewater-web-"));
  const lab = spawn(join(ROOT, "build/bin/tidewater-lab"), [...words, "--out", out], {
    cwd: ROOT,
    stdio: ["ignore", "pipe", "inherit"],
  });
  const ended = once(lab, "close");
  /** @type {string[]} */
  const lines = [];
  createInterface(lab.stdout).on("line", (line) => lines.push(line));
  process.on("exit", () => lab.kill());
  after(async () => {
    lab.kill();
    await ended;
  });
  removeUnlessFailed(out);
  /** @param {RegExp} pattern */
  const printed = (pattern) =>
    until(`the lab prints ${pattern}`, async () => {
      assert.equal(lab.exitCode, null, `the lab ended:\n${lines.join("\n")}`);
      return pattern.exec(lines.join("\n"));
    });
  return { out, ended, printed };
}

/**
 * @template T
 * @param {string} what
 * @param {() => Promise<T | false | null | undefined>} look
 * @returns {Promise<T>}
 */
export async function until(what, look) {
  for (const deadline = performance.now() + PATIENCE_MS; performance.now() < deadline; await sleep(50)) {
    const found = await look();
    if (found) return found;
  }
  assert.fail(`gave up waiting until ${what}`);
}

function findChromium() {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((folder) => join(folder, "chromium"));
  return process.env.CHROMIUM ?? onPath.find(existsSync) ?? assert.fail("install chromium, or set CHROMIUM");
}

/** @param {string[]} options */
export async function launchChromium(...options) {
  const browser = await chromium.launch({
    executablePath: findChromium(),
    args: [
      "--disable-gpu",
      ...options,
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
    ],
  });
  after(() => browser.close());
  return browser;
}

/** Gives a function that runs a test's steps in a fresh tab, and fails if the page threw or broke its policy. */
export async function startBrowser() {
  const browser = await launchChromium("--disable-quic");
  /** @type {(url: string, steps: (page: Page) => Promise<void>) => Promise<void>} */
  return async (url, steps) => {
    const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
    page.setDefaultTimeout(PATIENCE_MS);
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on(
      "console",
      (line) => /Content.Security.Policy|Trusted/i.test(line.text()) && faults.push(line.text()),
    );
    page.on(
      "request",
      (request) => new URL(request.url()).host !== new URL(url).host && faults.push(request.url()),
    );
    try {
      await page.goto(url);
      await steps(page);
    } finally {
      await page.close();
      assert.deepEqual(faults, []);
    }
  };
}

/** @type {(page: Page, label: string) => Promise<string>} */
export const figure = (page, label) => page.locator(`[data-figure="${label}"]`).innerText();

/** @type {(page: Page, label: string) => Promise<number>} */
export const count = async (page, label) =>
  Number.parseFloat((await figure(page, label)).replaceAll(",", ""));

/** @type {(page: Page, label: string, by: number) => Promise<void>} */
export async function rises(page, label, by) {
  const from = await count(page, label);
  await until(`"${label}" rises by ${by}`, async () => (await count(page, label)) >= from + by);
}

/** Saves a picture, if SCREENSHOTS names a folder. @type {(page: Page, name: string) => Promise<void>} */
export async function photograph(page, name) {
  if (process.env.SCREENSHOTS)
    await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`), fullPage: true });
}

/** Marks one check, which must fail. See docs/verification.md#known-bugs. @type {(bug: string, check: () => void) => void} */
export const knownBug = (bug, check) =>
  assert.throws(
    check,
    assert.AssertionError,
    `${bug} no longer shows. If it is fixed, remove this knownBug, and the bug from the README's known issues.`,
  );
