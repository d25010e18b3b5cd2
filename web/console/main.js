// Signs in, picks the page that the address names, and keeps it fresh.
import { byId, note, show } from "../shared/dom.js";
import { session, token } from "./api.js";
import { matchPage } from "./match.js";
import { meshPage, searchPage, sitePage } from "./mesh.js";
import { address, trouble } from "./parts.js";
import { relayPage } from "./relay.js";
import { shortIdPage } from "./short_id.js";

/** @import { Page } from "./parts.js" */

/** Figures that have waited this long for their refresh are taken down, lest they pass for live. */
const STALE_MS = 4000;

/** @type {Map<string, (name: string, query: URLSearchParams) => Page>} */
const PAGES = new Map([
  ["relay", relayPage],
  ["site", sitePage],
  ["match", matchPage],
  ["starting", shortIdPage],
  ["find", searchPage],
]);

const content = byId("page", HTMLElement);
const tokenField = byId("token", HTMLInputElement);
const signIn = byId("sign-in", HTMLFormElement);

/** @type {Page | undefined} */
let current;

function pageAtAddress() {
  const [path, query] = location.hash.split("?");
  const [, kind = "", name = ""] = path.split("/");
  try {
    return (PAGES.get(kind) ?? meshPage)(decodeURIComponent(name), new URLSearchParams(query));
  } catch {
    return meshPage();
  }
}

/** One question at a time, and none while the tab is hidden. @param {Page} page */
async function keepFresh(page) {
  while (page === current) {
    const stale = setTimeout(() => {
      if (page === current) show(content, trouble({ code: "slow", message: "the mesh has yet to answer" }));
    }, STALE_MS);
    const children = await page.load();
    clearTimeout(stale);
    if (page !== current) return;
    show(content, ...children);
    if (!Number.isFinite(page.periodMs)) return;
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), page.periodMs));
  }
}

/** A link may carry the token after the #, which a browser never sends. It does not stay in the address. */
function takeTokenFromAddress() {
  const link = /^#token=([!-~]+?)(?:&(\/.*))?$/.exec(location.hash);
  if (!link) return;
  token.set(link[1].replace(/%[2-7][0-9a-f]/gi, decodeURIComponent));
  history.replaceState(null, "", `#${link[2] ?? "/"}`);
}

function navigate(refusal = "") {
  takeTokenFromAddress();
  const signedIn = token.get() !== "";
  signIn.hidden = signedIn;
  byId("tools", HTMLElement).hidden = !signedIn;
  show(byId("refusal", HTMLElement), refusal);
  show(content, signedIn && note("Asking the mesh…"));
  current = signedIn ? pageAtAddress() : undefined;
  if (current) void keepFresh(current);
  else tokenField.focus();
}

function signOut(refusal = "") {
  token.set("");
  navigate(refusal);
}

signIn.addEventListener("submit", (event) => {
  event.preventDefault();
  const text = tokenField.value.trim();
  tokenField.value = "";
  if (!/^[ -~]+$/.test(text)) return signOut("A token has only printable ASCII characters.");
  token.set(text);
  navigate();
});

byId("find", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const text = byId("sought", HTMLInputElement).value.trim();
  location.hash = /^[0-9a-f]{12,32}$/i.test(text)
    ? address(text.length === 32 ? "match" : "starting", text.toLowerCase())
    : address("find", text);
});

content.addEventListener("click", ({ target }) => {
  if (target instanceof HTMLElement && target.dataset.action) void current?.act?.(target.dataset.action);
});
byId("sign-out", HTMLButtonElement).addEventListener("click", () => signOut());
session.addEventListener("refused", () => signOut("That token is not one of the mesh file's."));
addEventListener("hashchange", () => navigate());

navigate();
