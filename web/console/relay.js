// One relay's page. The relay that serves the console fetches its figures over the trunks.
import { chart } from "../shared/chart.js";
import { amount, card, columns, figures, html, note, span, sum, table, toned } from "../shared/dom.js";
import { drain, inspect, status } from "./api.js";
import { address, eventTable, heading, hearing, linkTo, matchLink, trouble } from "./parts.js";

/** @import { Child } from "../shared/dom.js" */
/** @import { Inspection, Peer, Status, Totals } from "./api.js" */
/** @import { Page } from "./parts.js" */
/** @typedef {{atS: number, reading?: Inspection}} Sample */

const HISTORY_S = 60;
const MESH_PERIOD_S = 5;
const TIME_AXIS = { from: -HISTORY_S, to: 0, xUnit: " s" };

/**
 * A value for each step between samples. It is unknown across a silence or a restart.
 * @type {(samples: Sample[], value: (rise: (key: keyof Totals) => number, seconds: number) => number) => [number, number | null][]}
 */
const history = (samples, value) =>
  samples.slice(1).map(({ atS, reading }, i) => {
    const before = samples[i].reading;
    const at = atS - samples[samples.length - 1].atS;
    if (!reading || !before || reading.uptime_us <= before.uptime_us) return [at, null];
    return [
      at,
      value(
        (key) => reading.counters[key] - before.counters[key],
        (reading.uptime_us - before.uptime_us) / 1e6,
      ),
    ];
  });

/** @type {(samples: Sample[]) => Child} */
function timeCharts(samples) {
  /** @type {(key: keyof Totals) => [number, number | null][]} */
  const share = (key) => history(samples, (rise) => (100 * rise(key)) / Math.max(1, rise("ticks")));
  /** @type {(key: keyof Totals) => [number, number | null][]} */
  const rate = (key) => history(samples, (rise, seconds) => (8 * rise(key)) / 1e6 / seconds);
  return columns(
    card(
      "Tick lateness",
      chart({ ...TIME_AXIS, yUnit: "%" }, [
        { label: "ticks over 4 ms late", tone: "warn", points: share("late_ticks") },
        { label: "ticks held for a standby", tone: "other", points: share("gated_ticks") },
      ]),
    ),
    card(
      "Traffic out, Mbit/s",
      chart({ ...TIME_AXIS, yUnit: "" }, [
        { label: "to players", tone: "accent", points: rate("player_bytes_out") },
        { label: "on trunks", tone: "good", points: rate("trunk_bytes_out") },
      ]),
    ),
  );
}

/** @type {(relay: Inspection) => Child} */
function depthCard({ counters }) {
  const ticks = counters.ticks_by_steps.slice(1);
  const all = Math.max(1, sum(ticks));
  return card(
    "Rewind depth, in ticks replayed",
    chart({ from: -0.5, to: ticks.length, xUnit: "", yUnit: "%", yAtLeast: 100 }, [
      {
        label: "share of ticks since the relay started",
        tone: "accent",
        shape: "bars",
        points: ticks.map((count, depth) => [depth, (100 * count) / all]),
      },
    ]),
  );
}

/** @type {(relay: Inspection, paged: boolean) => Child} */
function matchCard({ relay, matches, more_matches }, paged) {
  const rows = matches.map(({ match, epoch, seats, whole }) => [
    matchLink(match),
    amount(epoch),
    html(
      "span",
      { class: "row" },
      ...seats.slice(1).map((seat) => linkTo("relay", seat)),
      !whole && toned("warn", "a seat short"),
    ),
  ]);
  return card(
    "Matches that it leads",
    table(["Match", "Epoch", "Standbys"], rows),
    html(
      "p",
      { class: "row" },
      paged && html("a", { href: address("relay", relay) }, "First page"),
      more_matches &&
        html(
          "a",
          { href: address("relay", relay, { after: matches[matches.length - 1].match }) },
          "Next page",
        ),
    ),
  );
}

/** @type {(relay: Inspection) => Child} */
const trunkCard = ({ trunks }) =>
  card(
    "Trunks",
    table(
      ["To", "Relays heard", "Round trip"],
      trunks.map(({ site, heard, relays, rtt_ms }) => [
        linkTo("site", site),
        hearing(heard, relays),
        amount(rtt_ms, " ms", 1),
      ]),
    ),
  );

/** @type {(link: Inspection["link"]) => Child} */
function linkPressure({ use_bytes_per_s, limit_bytes_per_s, queueing_ms }) {
  if (limit_bytes_per_s === 0) return toned("good", "clear");
  const used = (100 * use_bytes_per_s) / limit_bytes_per_s;
  return toned("warn", amount(used, "% used, "), amount(queueing_ms, " ms queue"));
}

/** @type {(relay: Inspection, hasDisk: boolean) => Child} */
const headline = ({ busy, leading, standing_by, room, link, results, uptime_us }, hasDisk) =>
  figures({
    Busy: amount(100 * busy, "%"),
    Leading: amount(leading),
    "Standing by": amount(standing_by),
    "Room for": amount(room),
    Link: linkPressure(link),
    ...(hasDisk && {
      "Results stored": amount(results.stored),
      "Disk free": toned(results.disk_low ? "bad" : "", amount(results.disk_free_bytes / 1e9, " GB", 1)),
    }),
    "Up for": span(uptime_us / 1e6),
  });

const drainedCard = () => card("Drained", note("It owed nothing, and has exited."));

/**
 * What became of a relay that does not answer, if it was draining. The mesh forgets a joined one as it leaves.
 * @type {(lastSeen: Peer | undefined, isForgotten: boolean) => Child}
 */
function departureCard(lastSeen, isForgotten) {
  if (!lastSeen?.draining || (lastSeen.up && !isForgotten)) return null;
  if (lastSeen.drained) return drainedCard();
  const advice = lastSeen.joined ? "" : " Keep its disk.";
  return card("Last heard draining", note(`Its drain may have failed, or been cut short.${advice}`));
}

/** @type {(name: string, query: URLSearchParams) => Page} */
export function relayPage(name, query) {
  const after = query.get("after");
  /** @type {Sample[]} */
  let samples = [];
  /** @type {{atS: number, text: string, failed: boolean} | undefined} */
  let drainOutcome;
  /** @type {Status | undefined} */
  let mesh;
  let meshAtS = 0;
  /** @type {Peer | undefined} */
  let lastSeen;
  let hasDrained = false;
  const isAsked = () => drainOutcome?.failed === false;
  return {
    periodMs: 1000,
    async act() {
      if (isAsked()) return;
      const warning = name === mesh?.relay ? " It serves this page, which will stop working." : "";
      if (!confirm(`Drain ${name}? It hands its matches to other relays, and exits.${warning}`)) return;
      drainOutcome = { atS: performance.now() / 1000, text: "It is being told to drain.", failed: false };
      const { error } = await drain(name);
      const text = error
        ? `The drain was not confirmed: ${error.message}.`
        : "It was told to drain, and exits once its matches have moved.";
      drainOutcome = { atS: performance.now() / 1000, text, failed: Boolean(error) };
    },
    async load() {
      const { body, error } = await inspect(name, after ? { after } : {});
      const atS = performance.now() / 1000;
      samples = [...samples.filter((sample) => sample.atS > atS - HISTORY_S), { atS, reading: body }];
      if (error || !mesh || atS > meshAtS + MESH_PERIOD_S) {
        mesh = (await status()).body;
        meshAtS = atS;
      }
      const peer = mesh?.peers.find(({ relay }) => relay === name);
      lastSeen = peer ?? lastSeen;
      if (body && lastSeen) lastSeen = { ...lastSeen, up: true, draining: body.draining, drained: false };
      const isOurs = (/** @type {{relay: string, id: number}} */ gone) =>
        lastSeen ? gone.id === lastSeen.id : gone.relay === name;
      if ((lastSeen && mesh?.departed.includes(lastSeen.id)) || (!peer && mesh?.last_departed?.some(isOurs)))
        hasDrained = true;
      if (body || peer?.up) hasDrained = false;
      // A notice is about one run of the relay.
      if (body && drainOutcome && atS - body.uptime_us / 1e6 > drainOutcome.atS) drainOutcome = undefined;
      const outcome = drainOutcome && html("p", { role: "status" }, drainOutcome.text);
      if (error) {
        return [
          heading(`Relay ${name}`),
          outcome,
          (mesh && (hasDrained ? drainedCard() : departureCard(lastSeen, !peer))) ?? trouble(error),
        ];
      }
      return [
        heading(
          `Relay ${name}`,
          body.draining
            ? toned("warn", "draining")
            : peer?.ailing
              ? toned("bad", `ailing: ${peer.ailing}`)
              : toned("good", "up"),
          mesh?.token_scope === "operate" &&
            html(
              "button",
              { class: "danger push", "data-action": "drain", disabled: (body.draining || isAsked()) && "" },
              "Drain",
            ),
        ),
        outcome,
        lastSeen?.entry &&
          note("It is an entry relay: it passes players' datagrams on, and holds no matches."),
        body.drain_waits_for && card("Its drain waits for", note(body.drain_waits_for)),
        body.results.trouble && card("Its disk is failing", note(body.results.trouble)),
        headline(body, !lastSeen?.joined),
        timeCharts(samples),
        columns(
          depthCard(body),
          card(
            "Recent events",
            eventTable(
              body.events.map((event) => ({ ...event, relay: name })),
              "No failover, handoff or fault since it started.",
            ),
          ),
        ),
        columns(matchCard(body, after !== null), trunkCard(body)),
      ];
    },
  };
}
