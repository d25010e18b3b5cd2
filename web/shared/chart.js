import { decimal, html, legend, svg } from "./dom.js";

/**
 * @typedef {object} Series
 * @property {string} label
 * @property {string} tone
 * @property {[number, number | null][]} points A null is unknown, and leaves a hole.
 * @property {"line" | "dots" | "bars"} [shape]
 *
 * @typedef {object} Axes
 * @property {number} from
 * @property {number} to
 * @property {string} xUnit
 * @property {string} yUnit
 * @property {number} [yAtLeast] Keeps noise near zero from filling the chart.
 * @property {number} [width]
 * @property {{at: number, until?: number, label: string}[]} [marks]
 */

const HEIGHT = 160;
const LETTER_WIDTH = 8;
const LINE_HEIGHT = 16;
const MARGIN = { left: 62, right: 20, top: 18, bottom: 20 };

/** The least of 1, 2, 5, 10, 20... that is at least `value`. @type {(value: number) => number} */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * ([1, 2, 5].find((step) => step * power >= value) ?? 10);
}

/** @type {(series: Series, x: (at: number) => number, y: (value: number) => number) => SVGElement} */
function plot({ points, tone, shape = "line" }, x, y) {
  let path = "";
  let joined = false;
  for (const [at, value] of points) {
    if (value !== null) {
      const point = `${x(at).toFixed(1)} ${y(value).toFixed(1)}`;
      if (shape === "bars") path += `M${point}V${y(0)}h6V${y(value).toFixed(1)}h-12V${y(0)}h6z`;
      else path += joined && shape === "line" ? `L${point}` : `M${point}h0`;
    }
    joined = value !== null;
  }
  return svg("path", { d: path, class: `series ${shape} ${tone}` });
}

/** @type {(axes: Axes, series: Series[]) => HTMLElement} */
export function chart({ from, to, xUnit, yUnit, yAtLeast = 1, width = 600, marks = [] }, series) {
  const top = roundUp(
    series.flatMap(({ points }) => points).reduce((most, [, value]) => Math.max(most, value ?? 0), yAtLeast),
  );
  /** @type {(at: number) => number} */
  const x = (at) => MARGIN.left + ((at - from) / (to - from)) * (width - MARGIN.left - MARGIN.right);
  /** @type {(value: number) => number} */
  const y = (value) => HEIGHT - MARGIN.bottom - (value / top) * (HEIGHT - MARGIN.bottom - MARGIN.top);

  const picture = svg("svg", { class: "chart", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img" });
  for (const value of [0, top / 2, top]) {
    picture.append(
      svg("path", { class: "rule", d: `M${x(from)} ${y(value)}H${x(to)}` }),
      svg("text", { x: MARGIN.left - 6, y: y(value) + 4, "text-anchor": "end" }, decimal(value, 2) + yUnit),
    );
  }
  const step = roundUp((to - from) / 12);
  for (let at = Math.ceil(from / step) * step; at <= to; at += step) {
    picture.append(
      svg("text", { x: x(at), y: HEIGHT - 4, "text-anchor": "middle" }, decimal(at + 0, 1) + xUnit),
    );
  }
  /** @type {number[]} Where the last label on each line ends. */
  const lineEnds = [];
  for (const { at, until = to, label } of marks) {
    const left = Math.min(x(at), width - 4 - LETTER_WIDTH * label.length);
    const line = [...lineEnds, -Infinity].findIndex((end) => end <= left);
    lineEnds[line] = left + LETTER_WIDTH * label.length;
    const lasting = Math.max(0, x(Math.min(until, to)) - x(at));
    picture.append(
      svg("rect", {
        class: "span",
        x: x(at),
        y: 4,
        width: lasting,
        height: y(0) - 4,
        fill: "gray",
        opacity: 0.15,
      }),
      svg("path", { class: "mark", d: `M${x(at)} ${y(0)}V4` }),
      svg("text", { x: left + 4, y: 11 + LINE_HEIGHT * line }, label),
    );
  }
  picture.append(...series.map((one) => plot(one, x, y)));
  return html("div", {}, picture, legend(Object.fromEntries(series.map(({ label, tone }) => [label, tone]))));
}
