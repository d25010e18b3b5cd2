// All that is shown around the arena.
import { amount, byId, decimal, html, show, toned, unknown } from "../shared/dom.js";
import { penFor } from "./arena.js";
import { token } from "./bridge.js";

/** @import { Network, Scene, State, Venue } from "./bridge.js" */

const TEAM_TONES = ["warn", "accent"];
const FRAMES_SHOWN_MS = 4000;
/** Frames that are this overdue are announced over the arena. */
const STALL_MS = 150;

/** @param {string} id */
const part = (id) => byId(id, HTMLElement);

/** @param {Scene} scene */
function showScene({ players, me, scores, left_s, last_kill }) {
  const { health, rail_wait_s, dash_wait_s, ...mine } = players[me];
  /** @param {number} player */
  const name = (player) => toned(TEAM_TONES[players[player].team], player === me ? "you" : `bot-${player}`);
  const seconds = Math.ceil(left_s);
  show(
    part("score"),
    ...scores.map((score, team) => html("b", { class: TEAM_TONES[team] }, decimal(score))),
    toned("dim", `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")} left`),
    last_kill &&
      toned("dim", name(last_kill.by), last_kill.rail ? " railed " : " blasted ", name(last_kill.of)),
    toned("push", `Health ${health}`),
    toned(rail_wait_s > 0 ? "dim" : "good", "Rail"),
    toned(dash_wait_s > 0 ? "dim" : "good", "Dash"),
    toned("dim", `Kills ${mine.kills}, deaths ${mine.deaths}`),
  );
}

/** @param {Network} network */
function showNetwork(network) {
  const gap = network.last_gap;
  const rows = {
    Authority: network.authority ?? unknown(),
    Epoch: amount(network.epoch),
    "Last gap": gap ? toned("warn", `${gap.ms} ms${gap.new_authority ? ", new authority" : ""}`) : "none yet",
    "Longest gap": gap ? amount(network.longest_gap_ms, " ms") : "none yet",
    "Input to verdict": amount(network.verdict_ms, " ms"),
    "Newest tick": amount(network.head),
    "Confirmed tick": amount(network.confirmed),
    Corrections: amount(network.corrections),
    "Inputs on their tick": amount(network.applied_inputs),
    "Of those, rewound in": amount(network.late_inputs),
    "Inputs refused": amount(network.lost_inputs),
  };
  show(
    part("overlay"),
    ...Object.entries(rows).map(([label, value]) =>
      html("div", {}, toned("dim", label), html("span", { "data-figure": label }, value)),
    ),
  );

  const pen = penFor(byId("frames", HTMLCanvasElement));
  const { width, height } = pen.canvas;
  pen.clearRect(0, 0, width, height);
  for (const [ageMs, corrected] of network.frames) {
    pen.fillStyle = corrected > 0 ? "#f5b84b" : "#52d69a";
    pen.fillRect(
      width * (1 - ageMs / FRAMES_SHOWN_MS) - 3,
      height,
      3,
      -(corrected > 0 ? 30 + 6 * corrected : 20),
    );
  }
}

/** The link goes to a relay that the buttons will not hit next. @type {(network: Network, state: State, venue: Venue) => void} */
function showConsoleLink({ match, authority }, { fault }, { consoles }) {
  const spared = Object.entries(consoles).findLast(
    ([relay]) => relay !== authority && relay !== fault?.relay,
  );
  const href = `${spared?.[1]}/#token=${token}&/match/${match}`;
  show(
    part("console"),
    spared && html("a", { href, target: "_blank", rel: "noreferrer" }, "This match in the console"),
  );
}

/** @param {State} state */
function noticeFor({ notice, scene, network }) {
  if (!scene) return `${notice}…`;
  if ((network?.frames.at(-1)?.[0] ?? 0) > STALL_MS) return "Waiting for frames…";
  return !scene.players[scene.me].alive && "Respawning…";
}

/** @type {(state: State, venue: Venue) => void} */
export function showOverlay(state, venue) {
  const { scene, network, fault } = state;
  if (scene) showScene(scene);
  if (network) showNetwork(network);
  if (network) showConsoleLink(network, state, venue);
  show(part("notice"), noticeFor(state));
  show(
    part("fault"),
    fault
      ? toned(
          "bad",
          `${fault.relay} is ${fault.kind === "kill" ? "dead" : "paused"}, and back in ${Math.ceil(fault.left_s)} s.`,
        )
      : "A real SIGKILL, or SIGSTOP for 2 s.",
  );
  for (const id of ["kill", "pause"]) byId(id, HTMLButtonElement).disabled = fault !== null || scene === null;
}
