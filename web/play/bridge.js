// The lab's bridge (lab/play), which runs the real client library on the page's behalf.

/**
 * @typedef {[number, number]} Point In metres.
 * @typedef {{at: Point, aim: number, team: number, alive: boolean, shielded: boolean, overdrive: boolean,
 *   health: number, kills: number, deaths: number, rail_shot: number, rail_end: Point, rail_wait_s: number,
 *   dash_wait_s: number}} Player
 * @typedef {{me: number, players: Player[], bolts: {at: Point, tail: Point, team: number}[],
 *   pickups: {at: Point, health: boolean}[], scores: number[], left_s: number,
 *   last_kill: {by: number, of: number, rail: boolean} | null}} Scene
 * @typedef {{match: string, authority: string | null, epoch: number, head: number, confirmed: number,
 *   verdict_ms: number, corrections: number, applied_inputs: number, late_inputs: number, lost_inputs: number,
 *   last_gap: {ms: number, new_authority: boolean} | null, longest_gap_ms: number,
 *   frames: [ageMs: number, correctedTicks: number][]}} Network
 * @typedef {{notice: string, scene: Scene | null, network: Network | null,
 *   fault: {kind: string, relay: string, left_s: number} | null}} State
 * @typedef {{map: string[], consoles: Record<string, string>}} Venue
 */

export const token = location.hash.replace("#token=", "");

/** @param {string} path */
async function call(path, method = "POST") {
  const response = await fetch(path, { method, headers: { Authorization: `Bearer ${token}` } }).catch(() => {
    throw new Error("the lab does not answer");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}

/** @type {() => Promise<Venue>} */
export const venue = () => call("venue", "GET");

/** @type {(values: Record<string, number>) => Promise<State>} */
export const frame = (values) =>
  call(
    `frame?${Object.entries(values)
      .map(([name, value]) => `${name}=${value.toFixed(4)}`)
      .join("&")}`,
  );

/** @type {(kind: "kill" | "pause") => Promise<unknown>} */
export const strike = (kind) => call(kind);
