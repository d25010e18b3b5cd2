// What more than one page shows.
import { amount, card, decimal, html, span, table, toned, unknown } from "../shared/dom.js";

/** @import { Child } from "../shared/dom.js" */
/** @import { Happening } from "./api.js" */

/**
 * @typedef {object} Page
 * @property {number} periodMs
 * @property {() => Promise<Child[]>} load Asks the mesh, and gives the page's content.
 * @property {(action: string) => Promise<void>} [act] For a click on a button with `data-action`.
 */

/** @type {(kind: string, name: string, query?: Record<string, string>) => string} */
export const address = (kind, name, query) =>
  `#/${kind}/${encodeURIComponent(name)}${query ? `?${new URLSearchParams(query)}` : ""}`;

/** @type {(kind: "relay" | "site", name: string | null) => Child} */
export const linkTo = (kind, name) => (name ? html("a", { href: address(kind, name) }, name) : unknown());

export const SHORT_ID_DIGITS = 12;

/** The matches that tables have shown, by their short ids. @type {Map<string, string>} */
export const shownMatches = new Map();

/** @type {(match: string) => Child} */
export function matchLink(match) {
  const short = match.slice(0, SHORT_ID_DIGITS);
  shownMatches.set(short, match);
  return html("a", { href: address("match", match), title: match }, html("code", {}, short));
}

/** @type {(title: string, ...beside: Child[]) => Child} */
export const heading = (title, ...beside) => html("div", { class: "row" }, html("h1", {}, title), ...beside);

/** @type {(error: {code: string, message: string}) => Child} */
export function trouble({ code, message }) {
  const certain = code.startsWith("no_such") || code === "invalid_request";
  return card(
    certain ? "Not found" : code === "forbidden" ? "Not allowed" : "State unknown",
    html("p", { class: "warn" }, `${message[0].toUpperCase()}${message.slice(1)}.`),
  );
}

/** Past the first a relay takes no new match, and past the second none is moved to it. */
const BUSY_HIGH = 0.85;
export const BUSY_RAISED = 0.7;

/** @type {(busy: number | null) => Child} */
export const busyMeter = (busy) =>
  busy === null
    ? unknown()
    : html(
        "span",
        {},
        html("meter", { value: busy, low: BUSY_RAISED, high: BUSY_HIGH, optimum: 0 }),
        amount(100 * busy, "%"),
      );

/** @type {(heard: number, relays: number) => string} */
export const toneOfHearing = (heard, relays) => (heard === relays ? "good" : heard > 0 ? "warn" : "bad");

/** @type {(heard: number, relays: number) => Child} */
export const hearing = (heard, relays) =>
  toned(toneOfHearing(heard, relays), `${decimal(heard)} of ${decimal(relays)}`);

/** @type {Record<string, string>} */
const PHRASES = {
  took_over: "took over from",
  inherited: "was handed it by",
  handing_off: "began a handoff to",
  stepped_down: "stepped down",
  seat_lost: "lost its standby",
  nondeterminism: "computed a different state",
  game_fault: "saw the game fail",
};

const NAMES_ANOTHER = ["took_over", "inherited", "handing_off"];

/** @type {(events: (Happening & {relay: string})[], ifEmpty: string) => Child} */
export const eventTable = (events, ifEmpty) =>
  table(
    ["When", "Match", "Epoch", "What"],
    events.map(({ age_ms, match, epoch, relay, kind, other }) => [
      `${span(age_ms / 1000)} ago`,
      matchLink(match),
      amount(epoch),
      html(
        "span",
        {},
        linkTo("relay", relay),
        ` ${PHRASES[kind] ?? kind} `,
        other ? linkTo("relay", other) : NAMES_ANOTHER.includes(kind) && "a relay that has left",
      ),
    ]),
    ifEmpty,
  );
