// One match's page: live while it runs, and then its result.
import {
  amount,
  card,
  columns,
  figures,
  html,
  legend,
  note,
  sum,
  svg,
  table,
  toned,
  unknown,
} from "../shared/dom.js";
import { explain, inspect, lookUp, result } from "./api.js";
import { eventTable, heading, linkTo, trouble } from "./parts.js";

/** @import { Child } from "../shared/dom.js" */
/** @import { Answer, Explanation, Happening, LiveMatch, Player, Result } from "./api.js" */
/** @import { Page } from "./parts.js" */
/** @typedef {{from: number, to: number, tone: string}} Stretch */

const STRIP_TICKS = 240;
const EVENTS_PERIOD_MS = 2000;

/** @type {(match: LiveMatch, key: "late_inputs" | "late_ticks") => number} */
const total = (match, key) => sum(match.players.map(({ network }) => network[key]));

/**
 * The ticks between two readings. The authority counts rewinds but does not list them, so a correction is
 * drawn where it was noticed, as long as those rewinds were on average.
 * @type {(before: LiveMatch, now: LiveMatch) => Stretch[]}
 */
function stretchesBetween(before, now) {
  const seen = { from: before.confirmed, to: now.confirmed, tone: "good" };
  const late = total(now, "late_inputs") - total(before, "late_inputs");
  if (late <= 0) return [seen];
  const depth = Math.ceil((total(now, "late_ticks") - total(before, "late_ticks")) / late);
  return [seen, { from: now.confirmed - Math.max(1, depth), to: now.confirmed, tone: "warn" }];
}

/** @type {(match: LiveMatch, stretches: Stretch[]) => Child} */
function stripCard({ head, confirmed }, stretches) {
  const all = [...stretches, { from: confirmed, to: head, tone: "accent" }];
  const cells = Array.from({ length: STRIP_TICKS }, (_, x) => {
    const tick = head - STRIP_TICKS + 1 + x;
    const tone = all.findLast(({ from, to }) => from < tick && tick <= to)?.tone;
    return svg("rect", { x, width: 0.75, height: 1, class: tone ?? "dim", opacity: tone ? 1 : 0.15 });
  });
  return card(
    `The last ${STRIP_TICKS} ticks`,
    svg("svg", { class: "strip", viewBox: `0 0 ${STRIP_TICKS} 1`, preserveAspectRatio: "none" }, ...cells),
    legend({
      confirmed: "good",
      "corrected by a late input (placed to a quarter of a second)": "warn",
      provisional: "accent",
      "not watched": "dim",
    }),
  );
}

/** A place that was born open has had no name and no join. @type {(name: string, network: Player["network"]) => string} */
const vacancy = (name, { joins }) => (name || joins > 0 ? "kicked" : "place open");

/**
 * A result of 0.7 or earlier does not say who was relayed, and has 0 for those who were.
 * @type {(network: Player["network"]) => number | null}
 */
const uplinkLoss = ({ rtt_ms, relayed, loss_permille }) =>
  rtt_ms > 0 && !(relayed ?? loss_permille === 0) ? loss_permille / 10 : null;

/**
 * A round trip is 0 until the authority has timed one.
 * @type {(players: Player[]) => Child}
 */
const playerCard = (players) =>
  card(
    "Players",
    table(
      [
        "Name",
        players[0]?.team === undefined ? "State" : "Team",
        "Mean round trip",
        "Mean loss",
        "Loss down",
        "Longest wait",
        "Skipped frames",
        "Inputs",
        "Late",
        "Mean ticks late",
        "Moved",
        "Refused",
        "Of those, in a failover",
        "Disconnects",
      ],
      players.map(({ name, present, team, kicked, open, player, network }, index) => [
        html(
          "span",
          {},
          name || toned("dim", `player ${player ?? index}`),
          kicked && toned("warn", " (kicked)"),
        ),
        team === undefined
          ? toned(present ? "good" : "dim", present ? "present" : open ? vacancy(name, network) : "away")
          : amount(team),
        amount(network.rtt_ms || null, " ms"),
        amount(uplinkLoss(network), "%", 1),
        amount(network.downlink_loss_permille && network.downlink_loss_permille / 10, "%", 1),
        network.waits === 0 ? "–" : amount(network.longest_wait?.ms ?? null, " ms"),
        amount(network.skipped_frames),
        amount(network.inputs),
        amount(network.late_inputs),
        network.late_inputs > 0 ? amount(network.late_ticks / network.late_inputs, "", 1) : "–",
        amount(network.moved_inputs),
        amount(network.refused_inputs),
        amount((network.failover_inputs ?? Number.NaN) + (network.failover_refusals ?? 0)),
        amount(network.disconnects),
      ]),
    ),
  );

const VERDICTS = {
  fine: ["good", "fine"],
  own_path: ["warn", "its own path"],
  mesh: ["bad", "the mesh"],
  both: ["bad", "both"],
  unknown: ["dim", "unknown"],
};

/** @type {(answer: Answer<Explanation>) => Child} */
const lagCard = ({ body, error }) =>
  error
    ? trouble(error)
    : card(
        "Who lagged",
        ...body.summary.map((line) => note(line)),
        table(
          ["Player", "Whose fault", "Findings"],
          body.players.map(({ player, name, verdict, findings }) => [
            name || toned("dim", `player ${player}`),
            toned(VERDICTS[verdict][0], VERDICTS[verdict][1]),
            html("div", { class: "findings" }, findings.join(" ")),
          ]),
        ),
      );

/** @type {(saved: Result, lag: Child) => Child[]} */
const resultCards = (saved, lag) => [
  saved.reference && note(`Reference: ${saved.reference}`),
  figures({
    State: toned("good", "saved"),
    Game: saved.game.name,
    Reason: saved.reason.replaceAll("_", " "),
    "Final tick": amount(saved.final_tick),
    Failovers: amount(saved.failovers),
    "Checked by other seats": saved.checked ? "yes" : "no",
  }),
  saved.doubtful &&
    card(
      "The outcome is doubtful",
      note("An authority may have lacked data that the game kept outside its state."),
    ),
  saved.diverged &&
    card("The game diverged", note("Its seats computed different states from the same inputs.")),
  card("Outcome, as the game wrote it", html("pre", {}, saved.outcome_text)),
  lag,
  playerCard(saved.players),
  saved.former_players.length > 0 &&
    card(
      "Replaced players",
      table(
        ["Name", "Replaced by", "At tick"],
        saved.former_players.map(({ name, player, replaced_at_tick }, i, all) => [
          name,
          [...all.slice(i + 1), ...saved.players].find((later) => later.player === player)?.name,
          amount(replaced_at_tick),
        ]),
      ),
    ),
];

const WITHOUT_RESULT = {
  presumed_lost: [
    "bad",
    "presumed lost",
    "Most of its seats are gone. If they were only cut off, it will go on.",
  ],
  result_expired: ["dim", "expired", "Its result is older than the mesh's retention, and has been deleted."],
};

/** Gathers a match's events from its seats in the background, so that a dead seat never stalls the page. */
class SeatEvents {
  /** @type {Map<string, {askedMs: number, heardMs: number, events: Happening[]}>} */
  #byRelay = new Map();

  /** @type {(id: string, match: LiveMatch) => void} */
  refresh(id, match) {
    for (const { relay } of match.seats) {
      const entry = this.#byRelay.get(relay) ?? { askedMs: Number.NEGATIVE_INFINITY, heardMs: 0, events: [] };
      this.#byRelay.set(relay, entry);
      if (performance.now() < entry.askedMs + EVENTS_PERIOD_MS) continue;
      entry.askedMs = performance.now();
      void inspect(relay, { match: id }).then(({ body }) => {
        if (body?.events.length) Object.assign(entry, { heardMs: performance.now(), events: body.events });
      });
    }
  }

  /** @type {(epoch: number) => Child} */
  card(epoch) {
    const events = [...this.#byRelay]
      .flatMap(([relay, entry]) =>
        entry.events.map((event) => ({
          ...event,
          relay,
          age_ms: event.age_ms + performance.now() - entry.heardMs,
        })),
      )
      .sort((a, b) => a.age_ms - b.age_ms);
    return card(
      "Failovers",
      eventTable(events, epoch > 1 ? "Unknown." : "None: it still has its first authority."),
      epoch > 1 && note("As far as its present seats remember."),
    );
  }
}

/** @type {(id: string) => Page} */
export function matchPage(id) {
  const seatEvents = new SeatEvents();
  /** @type {LiveMatch | undefined} */
  let previous;
  /** @type {Stretch[]} */
  let stretches = [];
  /** @type {{askedMs: number, card: Child}} */
  const lag = { askedMs: Number.NEGATIVE_INFINITY, card: false };

  /** @type {(match: LiveMatch) => Child[]} */
  function liveCards(match) {
    if (previous) stretches = [...stretches, ...stretchesBetween(previous, match)].slice(-STRIP_TICKS);
    previous = match;
    seatEvents.refresh(id, match);
    if (performance.now() >= lag.askedMs + EVENTS_PERIOD_MS) {
      lag.askedMs = performance.now();
      void explain(id).then((answer) => Object.assign(lag, { card: lagCard(answer) }));
    }
    const seats = match.seats.map(({ relay, site }, i) => [
      i === 0 ? "authority" : "standby",
      linkTo("relay", relay),
      site ? linkTo("site", site) : unknown(),
    ]);
    return [
      match.reference && note(`Reference: ${match.reference}`),
      figures({
        State: toned("good", match.state),
        Epoch: amount(match.epoch),
        Group: match.whole ? "whole" : toned("warn", "a seat short"),
        "Newest tick": amount(match.head),
        "Confirmed tick": amount(match.confirmed),
      }),
      stripCard(match, stretches),
      columns(card("Seats", table(["Role", "Relay", "Site"], seats)), seatEvents.card(match.epoch)),
      playerCard(match.players),
      lag.card,
      note("Every figure is for the whole match so far."),
    ];
  }

  return {
    periodMs: 250,
    async load() {
      const title = heading(`Match ${id}`);
      const { body, error } = await lookUp(id);
      this.periodMs = body && "epoch" in body ? 250 : 2000;
      if (error) return [title, trouble(error)];
      if ("epoch" in body) return [title, ...liveCards(body)];
      if (body.state !== "saved") {
        const [tone, state, meaning] = WITHOUT_RESULT[body.state];
        return [title, figures({ State: toned(tone, state) }), note(meaning)];
      }
      const [saved, explained] = await Promise.all([result(id), explain(id)]);
      if (saved.error) return [title, trouble(saved.error)];
      if (!explained.error) this.periodMs = Number.POSITIVE_INFINITY;
      return [title, ...resultCards(saved.body, lagCard(explained))];
    },
  };
}
