// A studio's web site, in a scratch folder: the package from its tarball, the manual's example, and a native player.
import { execFileSync } from "node:child_process";
import { copyFileSync, existsSync, mkdtempSync, readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { extname, join } from "node:path";
import { after } from "node:test";
import { ROOT, removeUnlessFailed } from "./lab.js";

export const ORIGIN = "http://127.0.0.1:8000";
export const folder = mkdtempSync(join(tmpdir(), "tidewater-web-"));
removeUnlessFailed(folder);

export function buildSite() {
  /** @type {(program: string, ...words: string[]) => void} */
  const run = (program, ...words) =>
    void execFileSync(program, words, { cwd: folder, stdio: ["ignore", "ignore", "inherit"] });
  writeFileSync(join(folder, "package.json"), "{}");
  run("npm", "install", "--offline", "--no-audit", join(ROOT, "build-web/tidewater-client.tgz"));
  const manual = readFileSync(join(ROOT, "docs/browsers.md"), "utf8");
  writeFileSync(join(folder, "manual.js"), /```js\n(.*?)```/s.exec(manual)?.[1] ?? "");
  const game = join(ROOT, "games/skyline_brawl");
  const sources = ["brawl.cpp", "entry.cpp", "rules.cpp"];
  run(
    "emcc",
    "-c",
    "-O1",
    "-std=c++20",
    `-I${ROOT}`,
    `-I${ROOT}/include`,
    ...sources.map((name) => join(game, name)),
  );
  const objects = sources.map((name) => name.replace(/cpp$/, "o"));
  const compile = /^emcc (.*)/m.exec(manual)?.[1].split(" ") ?? [];
  run(
    "emcc",
    ...compile.flatMap((word) => (word === "game.c" ? objects : [word])),
    "-sWARN_ON_UNDEFINED_SYMBOLS=0",
  );
  copyFileSync(join(ROOT, "tests/web/gateway_page.js"), join(folder, "page.js"));
  const imports = { "tidewater-client": "/node_modules/tidewater-client/dist/index.js" };
  writeFileSync(
    join(folder, "index.html"),
    `<script type="importmap">${JSON.stringify({ imports })}</script>`,
  );
  const library = join(ROOT, "build/lib");
  run(
    "cc",
    join(ROOT, "tests/ports/player.c"),
    `-I${ROOT}/include`,
    `-L${library}`,
    `-Wl,-rpath,${library}`,
    "-ltidewater_client",
    "-o",
    "player",
  );
}

export function serveSite() {
  const types = new Map([
    [".html", "text/html"],
    [".js", "text/javascript"],
    [".wasm", "application/wasm"],
  ]);
  const server = createServer((request, response) => {
    const path = join(folder, new URL(request.url ?? "", ORIGIN).pathname);
    // Of a package, a bundler keeps only the scripts (F292).
    if (!existsSync(path) || (path.includes("node_modules") && extname(path) !== ".js"))
      return response.writeHead(404).end();
    response.setHeader("Content-Security-Policy", "script-src 'self' 'unsafe-inline' 'wasm-unsafe-eval'");
    response.setHeader("Content-Type", types.get(extname(path)) ?? "text/plain").end(readFileSync(path));
  }).listen(8000, "127.0.0.1");
  after(() => server.close().closeAllConnections());
}
