// The relay's HTTP API, as docs/api.md describes it.

/**
 * @typedef {{relay: string, id: number, site: string, entry: boolean, up: boolean, draining: boolean, same_mesh: boolean,
 *   rtt_ms: number | null, busy: number, leading: number, standing_by: number, room: number,
 *   spare_cores: number, joined?: boolean, drained?: boolean, ailing?: string}} Peer
 * @typedef {{site: string, latitude: number | null, longitude: number | null, threads_wanted?: number,
 *   threads_change?: number}} Place
 * @typedef {{relay: string, site: string, token_scope: string, sites: Place[], peers: Peer[],
 *   departed: number[], last_departed?: {relay: string, id: number}[]}} Status
 * @typedef {{ticks: number, late_ticks: number, gated_ticks: number, player_bytes_out: number,
 *   trunk_bytes_out: number}} Totals
 * @typedef {{kind: string, age_ms: number, match: string, epoch: number, other: string | null}} Happening
 * @typedef {{relay: string, uptime_us: number, draining: boolean, busy: number, leading: number,
 *   standing_by: number, room: number,
 *   results: {stored: number, trouble: string, disk_free_bytes: number, disk_low: boolean},
 *   link: {use_bytes_per_s: number, limit_bytes_per_s: number, queueing_ms: number},
 *   counters: Totals & {ticks_by_steps: number[]},
 *   trunks: {site: string, relays: number, heard: number, rtt_ms: number | null}[],
 *   matches: {match: string, epoch: number, seats: (string | null)[], whole: boolean}[],
 *   drain_waits_for: string, more_matches: boolean, events: Happening[]}} Inspection
 * @typedef {{rtt_ms: number, loss_permille: number, inputs: number, late_inputs: number,
 *   late_ticks: number, moved_inputs: number, refused_inputs: number, disconnects: number, joins: number,
 *   downlink_loss_permille: number | null, failover_inputs: number | null,
 *   failover_refusals: number | null, skipped_frames: number | null, waits: number | null,
 *   longest_wait: {ms: number} | null, relayed: boolean | null}} Network
 * @typedef {{summary: string[], players: {player: number, name: string, findings: string[],
 *   verdict: "fine" | "own_path" | "mesh" | "both" | "unknown"}[]}} Explanation
 * @typedef {{name: string, present?: boolean, team?: number, kicked?: boolean, open?: boolean,
 *   player?: number, network: Network}} Player
 * @typedef {{state: "running" | "ending", reference: string, epoch: number, whole: boolean, head: number,
 *   confirmed: number, seats: {relay: string, site: string}[], players: Player[]}} LiveMatch
 * @typedef {{reference: string, game: {name: string}, reason: string, final_tick: number,
 *   outcome_text: string, diverged: boolean, checked: boolean, doubtful: boolean, players: Player[],
 *   failovers: number | null,
 *   former_players: {player: number, name: string, replaced_at_tick: number}[]}} Result
 */

/**
 * @template T
 * @typedef {{body: T, error?: undefined} | {body?: undefined, error: {code: string, message: string}}} Answer
 */

/** Past the API's own limit, so that its reason is shown where it has one. */
const TIMEOUT_MS = 11000;
const TOKEN_KEY = "tidewater-token";

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY) ?? "",
  /** @param {string} text */
  set: (text) => sessionStorage.setItem(TOKEN_KEY, text),
};

/** Announces "refused" when the relay does not take the token. */
export const session = new EventTarget();

/**
 * Never throws. Paths are relative, so the console also works under a proxy's prefix.
 * @template T
 * @param {string} path
 * @returns {Promise<Answer<T>>}
 */
async function call(path, method = "GET") {
  try {
    const headers = { Authorization: `Bearer ${token.get()}` };
    const response = await fetch(`v1/${path}`, { method, headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (response.status === 401) session.dispatchEvent(new Event("refused"));
    const body = await response.json();
    return response.ok ? { body } : { error: { code: body.error.code, message: body.error.message } };
  } catch {
    return { error: { code: "unreachable", message: "the relay that serves this page does not answer" } };
  }
}

/** @type {() => Promise<Answer<Status>>} */
export const status = () => call("status");

/** @type {(relay: string, filter: Record<string, string>) => Promise<Answer<Inspection>>} */
export const inspect = (relay, filter) =>
  call(`relays/${encodeURIComponent(relay)}?${new URLSearchParams(filter)}`);

/** @type {(relay: string) => Promise<Answer<unknown>>} */
export const drain = (relay) => call(`relays/${encodeURIComponent(relay)}/drain`, "POST");

/** @type {(match: string) => Promise<Answer<LiveMatch | {state: "saved" | "presumed_lost" | "result_expired"}>>} */
export const lookUp = (match) => call(`matches/${encodeURIComponent(match)}`);

/** @type {(match: string) => Promise<Answer<Result>>} */
export const result = (match) => call(`matches/${encodeURIComponent(match)}/result`);

/** @type {(match: string) => Promise<Answer<Explanation>>} */
export const explain = (match) => call(`matches/${encodeURIComponent(match)}/explanation`);
