// The pages about many relays: the whole mesh, and one site. Each costs one call, whatever the mesh's size.
import { amount, card, figures, html, note, sum, table, toned } from "../shared/dom.js";
import { status } from "./api.js";
import { worldMap } from "./map.js";
import { busyMeter, heading, hearing, linkTo, trouble } from "./parts.js";

/** @import { Child } from "../shared/dom.js" */
/** @import { Peer, Place } from "./api.js" */
/** @import { Page } from "./parts.js" */
/** @typedef {Place & ReturnType<typeof summarise>} Site */

const PERIOD_MS = 2000;
const RELAYS_SHOWN_MAX = 50;

/** A relay that is unheard counts for nothing: its last figures may be long out of date. @param {Peer[]} peers */
function summarise(peers) {
  const heard = peers.filter((peer) => peer.up);
  const onlyEntries = peers.every((peer) => peer.entry);
  // An entry relay's idle cores are no room for matches.
  const counted = heard.filter((peer) => onlyEntries || !peer.entry);
  /** @type {(key: "leading" | "standing_by" | "room" | "busy" | "spare_cores") => number | null} */
  const total = (key) => (counted.length > 0 ? sum(counted.map((peer) => peer[key])) : null);
  const busy = total("busy");
  const trips = heard.flatMap((peer) => peer.rtt_ms ?? []);
  return {
    relays: peers.length,
    heard: heard.length,
    unheard: peers.filter((peer) => !peer.up && !peer.drained).length,
    onlyEntries,
    leftDraining: peers.every((peer) => !peer.up && peer.draining),
    drained: peers.every((peer) => !peer.up && peer.drained),
    leading: total("leading"),
    standingBy: total("standing_by"),
    room: onlyEntries ? null : total("room"),
    spareCores: onlyEntries ? null : total("spare_cores"),
    busy: busy === null ? null : busy / counted.length,
    rttMs: trips.length > 0 ? Math.min(...trips) : null,
  };
}

const LOAD_HEADINGS = [
  "Busy",
  "Leading",
  "Standing by",
  "Room for",
  "Cores left after a failure",
  "Round trip",
];

/** @type {(load: ReturnType<typeof summarise>) => Child[]} */
const loadCells = (load) => [
  busyMeter(load.busy),
  amount(load.leading),
  amount(load.standingBy),
  ...(load.onlyEntries ? ["–", "–"] : [amount(load.room), amount(load.spareCores, "", 2)]),
  amount(load.rttMs, " ms", 1),
];

/** The worst first. @type {{label: string, tone: string, fits: (peer: Peer) => boolean}[]} */
const CONDITIONS = [
  { label: "unheard", tone: "bad", fits: (peer) => !peer.up && !peer.draining },
  { label: "last heard draining", tone: "warn", fits: (peer) => !peer.up && !peer.drained },
  { label: "drained", tone: "dim", fits: (peer) => !peer.up },
  { label: "draining", tone: "warn", fits: (peer) => peer.draining },
  { label: "ailing", tone: "bad", fits: (peer) => Boolean(peer.ailing) },
  { label: "other mesh file", tone: "warn", fits: (peer) => !peer.same_mesh },
  { label: "full", tone: "warn", fits: (peer) => !peer.entry && peer.room === 0 },
  { label: "up", tone: "good", fits: () => true },
];

/** @type {(peers: Peer[], limit: number) => Child} */
function relayCard(peers, limit) {
  const ranked = peers
    .map((peer) => ({ peer, rank: CONDITIONS.findIndex(({ fits }) => fits(peer)) }))
    .sort((a, b) => a.rank - b.rank);
  const rows = ranked
    .slice(0, limit)
    .map(({ peer, rank }) => [
      linkTo("relay", peer.relay),
      toned(
        CONDITIONS[rank].tone,
        `${CONDITIONS[rank].label}${peer.joined ? ", joined" : ""}${peer.entry ? ", entry" : ""}`,
      ),
      ...loadCells(summarise([peer])),
    ]);
  return card(
    "Relays",
    table(["Relay", "State", ...LOAD_HEADINGS], rows),
    peers.length > limit &&
      note(`The first ${limit}, those in trouble first. A site's page lists all of its own.`),
  );
}

/** @type {(peers: Peer[]) => Child} */
function headline(peers) {
  const all = summarise(peers);
  return figures({
    "Relays heard": hearing(all.heard, all.relays),
    Matches: html("span", {}, all.heard > 0 && all.unheard > 0 && "≥ ", amount(all.leading)),
    "Room for": amount(all.room),
    "Mean busy": amount(all.busy === null ? null : 100 * all.busy, "%"),
  });
}

/** What a site's joined relays have, and should have. @param {Place} site */
function joinedThreads({ threads_wanted: wanted = 0, threads_change: change = 0 }) {
  return change === 0
    ? amount(wanted)
    : toned(change > 0 ? "warn" : "dim", `${wanted - change}, wants ${wanted}`);
}

/** @returns {Page} */
export const meshPage = () => ({
  periodMs: PERIOD_MS,
  async load() {
    const { body, error } = await status();
    if (error) return [heading("Mesh"), trouble(error)];
    const sites = body.sites.map((place) => ({
      ...place,
      ...summarise(body.peers.filter((peer) => peer.site === place.site)),
    }));
    sites.sort((a, b) => a.heard / a.relays - b.heard / b.relays);
    const elastic = body.peers.some((peer) => peer.joined);
    return [
      heading("Mesh", toned("dim", "as heard by ", linkTo("relay", body.relay))),
      headline(body.peers),
      card("Map", worldMap(sites, body.site)),
      card(
        "Sites",
        table(
          ["Site", "Relays heard", ...(elastic ? ["Joined threads"] : []), ...LOAD_HEADINGS],
          sites.map((site) => [
            linkTo("site", site.site),
            site.drained
              ? toned("dim", "drained")
              : site.leftDraining
                ? toned("warn", "last heard draining")
                : hearing(site.heard, site.relays),
            ...(elastic ? [joinedThreads(site)] : []),
            ...loadCells(site),
          ]),
        ),
      ),
      relayCard(body.peers, RELAYS_SHOWN_MAX),
    ];
  },
});

/** @type {(name: string) => Page} */
export const sitePage = (name) => ({
  periodMs: PERIOD_MS,
  async load() {
    const title = heading(`Site ${name}`);
    const { body, error } = await status();
    if (error) return [title, trouble(error)];
    const peers = body.peers.filter((peer) => peer.site === name);
    if (peers.length === 0)
      return [title, trouble({ code: "no_such_site", message: "the mesh has no such site" })];
    return [title, headline(peers), relayCard(peers, Number.POSITIVE_INFINITY)];
  },
});

/** @type {(text: string) => Page} */
export const searchPage = (text) => ({
  periodMs: PERIOD_MS,
  async load() {
    const title = heading(`Relays matching “${text}”`);
    const { body, error } = await status();
    if (error) return [title, trouble(error)];
    const sought = text.toLowerCase();
    const peers = body.peers.filter(({ relay, site }) => `${relay} ${site}`.toLowerCase().includes(sought));
    const message = "no relay or site has that in its name, and a match id has 12 to 32 hexadecimal digits";
    return [
      title,
      peers.length > 0 ? relayCard(peers, RELAYS_SHOWN_MAX) : trouble({ code: "no_such_relay", message }),
    ];
  },
});
