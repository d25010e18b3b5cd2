import { decimal, html, legend, note, svg } from "../shared/dom.js";
import { LANDS, SEAS } from "./coasts.js";
import { address, BUSY_RAISED, toneOfHearing } from "./parts.js";

/** @import { Site } from "./mesh.js" */
/** @typedef {[number, number]} Point */

const WIDTH = 1240;
const HEIGHT = 440;
/** With more, labels are names alone, and only trunks in trouble are drawn. */
const ROOMY_SITES_MAX = 12;

/** @type {(outline: string) => number[][]} */
const corners = (outline) => outline.split(/\s+/).map((corner) => corner.split(",").map(Number));
const OUTLINES = { land: LANDS.map(corners), sea: SEAS.map(corners) };

/**
 * Frames the sites, in a projection that is true to shape at their middle latitude.
 * @type {(sites: Site[]) => (longitude: number, latitude: number) => Point}
 */
function projection(sites) {
  /** @type {(values: number[], margin: number) => Point} */
  const range = (values, margin) => {
    const [low, high] = [Math.min(...values), Math.max(...values)];
    return [(low + high) / 2, 1.1 * (high - low) + margin];
  };
  const [east, across] = range(
    sites.map((site) => site.longitude ?? 0),
    16,
  );
  const [north, down] = range(
    sites.map((site) => site.latitude ?? 0),
    10,
  );
  const squeeze = Math.max(0.4, Math.cos((north * Math.PI) / 180));
  const scale = Math.min(WIDTH / (across * squeeze), HEIGHT / down);
  return (longitude, latitude) => [
    WIDTH / 2 + (longitude - east) * squeeze * scale,
    HEIGHT / 2 - (latitude - north) * scale,
  ];
}

/** @type {(site: Site) => string} */
function toneOf({ unheard, room, busy }) {
  if (busy === null) return "unknown";
  if (room === 0) return "bad";
  return unheard > 0 || busy > BUSY_RAISED ? "warn" : "good";
}

/** @type {(site: Site) => string} */
function describe({ heard, leftDraining, drained, leading, busy, room }) {
  if (drained) return "drained";
  if (leftDraining) return "last heard draining";
  if (busy === null) return heard > 0 ? "only entry relays heard" : "unknown";
  return `${decimal(leading ?? 0)} led, ${decimal(100 * busy)}% busy${room === null ? "" : `, room for ${decimal(room)}`}`;
}

/** @type {(from: Point, to: Point, site: Site) => SVGElement} */
function trunk([x1, y1], [x2, y2], site) {
  const bend = `${(x1 + x2) / 2} ${(y1 + y2) / 2 - Math.abs(x2 - x1) / 7}`;
  return svg("path", {
    class: `trunk ${toneOfHearing(site.heard, site.relays)}`,
    d: `M${x1} ${y1}Q${bend} ${x2} ${y2}`,
  });
}

/**
 * Returns a function that finds a label a free place beside its dot, if there is one.
 * @param {Point[]} dots
 */
function labeller(dots) {
  const taken = dots.map(([x, y]) => ({ left: x - 4, right: x + 4, y }));
  /** @type {(at: Point, radius: number, lines: string[]) => SVGElement[]} */
  return ([x, y], radius, lines) => {
    const width = 6.8 * Math.max(...lines.map((line) => line.length));
    const place = [x + radius + 5, x - radius - 5 - width]
      .map((left) => ({ left, right: left + width, y }))
      .find(
        (box) =>
          box.left > 0 &&
          box.right < WIDTH &&
          taken.every(
            (other) =>
              other.right < box.left || other.left > box.right || Math.abs(other.y - y) > 14 * lines.length,
          ),
      );
    if (!place) return [];
    taken.push(place);
    const anchor = place.left > x ? { x: place.left } : { x: place.right, "text-anchor": "end" };
    return lines.map((line, i) =>
      svg(
        "text",
        { ...anchor, y: y + 11 + 14 * i - 7 * lines.length, "font-weight": i === 0 && "bold" },
        line,
      ),
    );
  };
}

/** @type {(sites: Site[], vantage: string) => HTMLElement} */
export function worldMap(sites, vantage) {
  const placed = sites
    .filter((site) => site.latitude !== null)
    .sort((a, b) => (b.leading ?? 0) - (a.leading ?? 0));
  const missing = sites.length - placed.length;
  const advice =
    missing > 0 &&
    note(
      `Not on the map: ${missing} of ${sites.length} sites. Give each a latitude and a longitude in the mesh file.`,
    );
  if (placed.length === 0) return html("div", {}, advice);

  const project = projection(placed);
  /** @type {(site: Site) => Point} */
  const pointOf = (site) => project(site.longitude ?? 0, site.latitude ?? 0);
  const map = svg("svg", { class: "map", viewBox: `0 0 ${WIDTH} ${HEIGHT}` });
  for (const [kind, outlines] of Object.entries(OUTLINES)) {
    const path = outlines.map(
      (outline) => `M${outline.map(([east, north]) => project(east, north).map(Math.round)).join("L")}Z`,
    );
    map.append(svg("path", { class: kind, d: path.join("") }));
  }
  const roomy = placed.length <= ROOMY_SITES_MAX;
  const home = placed.find((site) => site.site === vantage);
  for (const site of placed)
    if (home && site !== home && !site.leftDraining && (roomy || site.heard < site.relays))
      map.append(trunk(pointOf(home), pointOf(site), site));

  const label = labeller(placed.map(pointOf));
  const labels = svg("g");
  for (const site of placed) {
    const [cx, cy] = pointOf(site);
    const r = 5 + (roomy ? 8 : 4) * Math.sqrt((site.leading ?? 0) / (placed[0].leading || 1));
    map.append(
      svg(
        "a",
        { href: address("site", site.site) },
        svg("title", {}, `${site.site}: ${describe(site)}`),
        svg("circle", { class: `site ${toneOf(site)}`, cx, cy, r }),
      ),
    );
    labels.append(...label([cx, cy], r, roomy ? [site.site, describe(site)] : [site.site]));
  }
  map.append(labels);
  return html(
    "div",
    {},
    map,
    legend({
      well: "good",
      "busy, or a relay unheard": "warn",
      "site full, or trunk silent": "bad",
      unknown: "unknown",
    }),
    note(
      `A dot's size shows the matches led there. Lines are the trunks from ${vantage}${roomy ? "" : " that are in trouble"}.`,
    ),
    advice,
  );
}
