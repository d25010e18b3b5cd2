// A trial's report.json, which docs/lab.md describes, as a page.
import { chart } from "../shared/chart.js";
import { amount, byId, card, columns, figures, html, note, show, table, toned } from "../shared/dom.js";

/**
 * @typedef {{p50: number, p99: number, max: number}} Distribution
 * @typedef {"late_pct" | "gated_pct" | "leading" | "busy_pct"} Measure
 * @typedef {{duration_s: number, step_s: number, gaps: [number, number][], handoff_gaps: [number, number][],
 *   relays: Record<string, Record<Measure, (number | null)[]>>}} Timeline
 * @typedef {Record<"unix_s" | "leading" | "results_saved" | "takeovers" | "ticks" | "late_ticks" |
 *   "worst_late_pct", number>} Second
 * @typedef {object} Report
 * @property {string} scenario
 * @property {number} seed
 * @property {number} written_unix_s
 * @property {boolean} held
 * @property {string[]} missed
 * @property {unknown[]} violations
 * @property {{created: number, saved: number, mean_live: number}} matches
 * @property {{on_time_pct: number}} frames
 * @property {{takeovers: number, handoffs: number, gap_ms?: Distribution, handoff_gap_ms?: Distribution,
 *   entry_gap_ms?: Distribution}} failover
 * @property {{matches_per_core: number}} cost
 * @property {Record<string, {on_tick_pct: number, frames_per_s: number, lead_ms: Distribution,
 *   ack_extra_ms: Distribution, confirm_extra_ms: Distribution, up_bytes_per_s: number,
 *   down_bytes_per_s: number}>} players
 * @property {Record<string, {on_time_pct: number, cpu_seconds: number, rss_mib_max: number,
 *   most_led: number}>} relays
 * @property {{kind: string, at_s: number, until_s?: number, relays: string[], peers?: string[], from?: string,
 *   one_way?: boolean}[]} [faults]
 * @property {Record<string, {sessions: number, served: number, saw_the_end: number, states_per_s: number,
 *   behind_ms: Distribution, longest_wait_ms: Distribution, event_gaps: number}>} [spectators]
 * @property {Timeline} timeline
 * @property {Second[]} [seconds] This and `stalls` are in a trial across machines, which knows of no faults.
 * @property {{by_second: {unix_s: number, longest_ms: number}[]}} [stalls]
 * @property {{kept_up: boolean}} [lab]
 */

const TONES = ["accent", "good", "warn", "other", "dim"];

/** @type {Report} */
const report = JSON.parse(byId("report", HTMLScriptElement).text);
const { timeline, faults = [], seconds = [] } = report;
const unsaved = report.matches.created - report.matches.saved;
const stalls = report.stalls?.by_second ?? [];
const { gap_ms, handoff_gap_ms, entry_gap_ms } = report.failover;
const longestWait = Math.max(
  ...[gap_ms, handoff_gap_ms, entry_gap_ms].map((gaps) => gaps?.max ?? 0),
  ...timeline.gaps.map(([, ms]) => ms),
  ...stalls.map((stall) => stall.longest_ms),
);

/** @type {(yUnit: string, yAtLeast: number) => import("../shared/chart.js").Axes} */
const axes = (yUnit, yAtLeast) => ({
  from: 0,
  to: timeline.duration_s,
  xUnit: " s",
  yUnit,
  yAtLeast,
  width: 1240,
  marks: faults.map(({ at_s, until_s }, i) => ({
    at: at_s,
    until: faults[i].kind === "grow" ? at_s : until_s,
    label: faults.length > 12 ? `#${i + 1}` : `#${i + 1} ${faults[i].kind}`,
  })),
});

/** The highest of these relays' values at each step. @type {(relays: string[], measure: Measure) => [number, number | null][]} */
const highest = (relays, measure) =>
  (timeline.relays[relays[0]]?.[measure] ?? []).map((_, step) => {
    const known = relays.flatMap((relay) => timeline.relays[relay][measure][step] ?? []);
    return [
      Math.min((step + 0.5) * timeline.step_s, timeline.duration_s),
      known.length > 0 ? Math.max(...known) : null,
    ];
  });

const byLoad = Object.keys(timeline.relays).sort(
  (a, b) => report.relays[b].most_led - report.relays[a].most_led,
);

/** A line for each of the relays that led the most, and one for the rest. @param {Measure} measure */
function perRelay(measure) {
  const named = byLoad.length <= TONES.length ? byLoad : byLoad.slice(0, TONES.length - 1);
  const rest = byLoad.slice(named.length);
  const lines = named.map((label) => ({ label, points: highest([label], measure) }));
  if (rest.length > 0)
    lines.push({ label: `the highest of the other ${rest.length}`, points: highest(rest, measure) });
  return lines.map((line, i) => ({ ...line, tone: TONES[i] }));
}

const verdict = () => [
  html(
    "div",
    { class: "row" },
    html("h1", {}, "Trial report"),
    unsaved > 0 && toned("bad", `${unsaved} of ${report.matches.created} matches left no result.`),
    report.violations.length > 0
      ? toned("bad", "A promise was broken.")
      : toned(unsaved > 0 ? "dim" : "good", "No promise was broken."),
    report.held ? toned("good", "The service level held.") : toned("warn", "The service level was missed."),
  ),
  note(`${report.scenario}, seed ${report.seed}, ${new Date(1000 * report.written_unix_s).toUTCString()}`),
  report.lab?.kept_up === false &&
    note("The lab itself ran late, so these timings are not fair to the relays."),
  figures({
    "Live matches": amount(report.matches.mean_live, "", 1),
    "Results saved": `${report.matches.saved} of ${report.matches.created}`,
    "Frames on time": amount(report.frames.on_time_pct, "%", 3),
    Takeovers: amount(report.failover.takeovers),
    Handoffs: amount(report.failover.handoffs),
    "Longest gap": longestWait > 0 ? amount(longestWait, " ms") : "none",
    "Matches per core": amount(report.cost.matches_per_core),
  }),
  note("Gaps are those of wired players alone, since other lines stall by themselves."),
  faults.length > 0 &&
    note(
      "“Frames on time” and the players' figures leave out the seconds around each fault, for the matches that it touched. The charts leave nothing out.",
    ),
  report.violations.length > 0 &&
    card("Violations", html("pre", {}, JSON.stringify(report.violations, null, 2))),
  report.missed.length > 0 &&
    card("Missed", ...report.missed.map((miss) => html("p", { class: "warn" }, miss))),
];

const charts = () => [
  card(
    "Lateness",
    chart(axes("%", 1), [
      {
        label: "ticks over 4 ms late, on the worst relay",
        tone: "warn",
        points: highest(byLoad, "late_pct"),
      },
      {
        label: "ticks held for a standby, on the worst relay",
        tone: "other",
        points: highest(byLoad, "gated_pct"),
      },
    ]),
  ),
  card(
    "Gaps in play",
    chart(axes(" ms", 100), [
      {
        label: "each second's longest, among wired players",
        tone: "warn",
        shape: "dots",
        points: timeline.gaps,
      },
      { label: "after a handoff", tone: "accent", shape: "dots", points: timeline.handoff_gaps },
    ]),
  ),
  card("Matches led", chart(axes("", 2), perRelay("leading"))),
  card("Busy threads", chart(axes("%", 10), perRelay("busy_pct"))),
];

/** From when the first part began its timing to when the last one ended it. */
function meshCharts() {
  const start = seconds[0].unix_s;
  const to = Math.max(1, seconds[seconds.length - 1].unix_s - start);
  /** @type {(label: string, tone: string, value: (second: Second) => number) => import("../shared/chart.js").Series} */
  const line = (label, tone, value) => ({
    label,
    tone,
    points: seconds.map((second) => [second.unix_s - start, value(second)]),
  });
  /** @type {[number, number][]} */
  const waits = stalls.map((stall) => [stall.unix_s - start, stall.longest_ms]);
  return [
    card(
      "Matches",
      chart({ ...axes("", 2), to }, [line("led, in all", "accent", (second) => second.leading)]),
    ),
    card(
      "Each second",
      chart({ ...axes("", 2), to }, [
        line("results saved", "good", (second) => second.results_saved),
        line("takeovers", "warn", (second) => second.takeovers),
      ]),
    ),
    card(
      "Lateness",
      chart({ ...axes("%", 1), to }, [
        line("ticks over 4 ms late, on the worst relay", "warn", (second) => second.worst_late_pct),
        line("on all relays", "accent", (second) => (100 * second.late_ticks) / Math.max(1, second.ticks)),
      ]),
    ),
    card(
      "Gaps in play",
      chart({ ...axes(" ms", 100), to }, [
        {
          label: "each second's longest, if 250 ms or more",
          tone: "warn",
          shape: "dots",
          points: waits.filter(([at]) => at >= 0 && at <= to),
        },
      ]),
    ),
  ];
}

/**
 * A fault that is aimed at a site lists the relays that the site will grow, too.
 * @type {(relays: string[], fault: {at_s: number, until_s?: number}) => string}
 */
const namesOf = (relays, { at_s, until_s = Number.POSITIVE_INFINITY }) =>
  relays
    .flatMap((relay) => {
      const start_s =
        faults.find((other) => other.kind === "grow" && other.relays.includes(relay))?.at_s ?? 0;
      return start_s <= at_s ? [relay] : start_s < until_s ? [`${relay} (once started)`] : [];
    })
    .join(", ");

const tables = () => [
  card(
    "Players",
    table(
      [
        "Kind",
        "Inputs on their tick",
        "Frames a second",
        "Lead, median",
        "Extra wait for a verdict, p99",
        "For confirmation, p99",
        "Up",
        "Down",
      ],
      Object.entries(report.players).map(([name, kind]) => [
        name,
        amount(kind.on_tick_pct, "%", 3),
        amount(kind.frames_per_s, "", 1),
        amount(kind.lead_ms.p50, " ms", 1),
        amount(kind.ack_extra_ms.p99, " ms"),
        amount(kind.confirm_extra_ms.p99, " ms"),
        amount(kind.up_bytes_per_s / 1000, " kB/s", 1),
        amount(kind.down_bytes_per_s / 1000, " kB/s", 1),
      ]),
    ),
  ),
  report.spectators &&
    card(
      "Spectators",
      table(
        ["Kind", "Served", "Saw the end", "States a second", "Behind, median", "Longest wait", "Event gaps"],
        Object.entries(report.spectators).map(([name, kind]) => [
          name,
          `${kind.served} of ${kind.sessions}`,
          amount(kind.saw_the_end),
          amount(kind.states_per_s, "", 1),
          amount(kind.behind_ms.p50, " ms"),
          amount(kind.longest_wait_ms.max, " ms"),
          amount(kind.event_gaps),
        ]),
      ),
    ),
  columns(
    report.faults !== undefined &&
      card(
        "Faults",
        table(
          ["Mark", "At", "Until", "Kind", "Relays"],
          faults.map((fault, i) => {
            const { at_s, until_s, kind, relays, peers = [], from = namesOf(peers, fault), one_way } = fault;
            return [
              `#${i + 1}`,
              amount(at_s, " s", 1),
              kind === "grow" ? "" : until_s === undefined ? "the end" : amount(until_s, " s", 1),
              kind,
              `${namesOf(relays, fault)}${from ? ` from ${from}` : ""}${one_way ? ", one way" : ""}`,
            ];
          }),
        ),
      ),
    card(
      "Relays",
      table(
        ["Relay", "On time", "Most led", "CPU", "Memory"],
        Object.entries(report.relays).map(([name, relay]) => [
          name,
          amount(relay.on_time_pct, "%", 3),
          amount(relay.most_led),
          amount(relay.cpu_seconds, " s", 1),
          amount(relay.rss_mib_max, " MiB"),
        ]),
      ),
    ),
  ),
];

show(
  byId("page", HTMLElement),
  ...verdict(),
  ...(byLoad.length > 0 ? charts() : []),
  ...(seconds.length > 0 ? meshCharts() : []),
  ...tables(),
);
