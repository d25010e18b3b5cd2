// Runs in the browser. It plays or watches Skyline Brawl through the installed package, and keeps a record.
import { Client, Spectator } from "tidewater-client";

/** @import { Event, Screen, Transport, ViewerOptions } from "tidewater-client" */

export { ping } from "tidewater-client";

/** Where brawl::View has `predicted_ticks`. */
const PREDICTED_TICKS_AT = 124;

export const record = {
  /** @type {{epoch: number, tick: number, hash: number, ms: number}[]} */
  confirmed: [],
  submitted: 0,
  /** @type {{seq: number, fate: string}[]} */
  verdicts: [],
  /** @type {string[]} */
  happenings: [],
  predictedMost: 0,
  outcome: "",
};

export const game = {
  /** @param {Event} event */
  take(event) {
    if (event.kind === "confirmed") {
      const hash = event.view.reduce((sum, byte) => (Math.imul(sum, 31) + byte) >>> 0, 0);
      record.confirmed.push({ epoch: event.epoch, tick: event.tick, hash, ms: event.arrivedMs });
    }
    if (event.kind === "verdict") record.verdicts.push(event);
    if (event.kind === "match") record.happenings.push(event.what);
    if (event.kind === "no_way_in") record.happenings.push(event.message);
    if (event.kind === "closed") record.outcome = event.result?.outcome ?? event.message;
  },
  /** @param {number} tick */
  input(tick) {
    ++record.submitted;
    return new Uint8Array([tick, tick >> 2, tick >> 5, 1]);
  },
  /** @type {(screen: Screen, predicted: Uint8Array) => void} */
  draw(_screen, predicted) {
    record.predictedMost = Math.max(record.predictedMost, predicted[PREDICTED_TICKS_AT]);
  },
};

/** @type {Client | Spectator} */
export let client;
export const tab = { hidden: false };

/** After minutes of this, Chromium lets a repeating timer fire only a few times, once a second. @param {number} firings */
export function hide(firings) {
  tab.hidden = true;
  for (let timer = window.setTimeout(() => {}); timer > 0; --timer) clearInterval(timer);
  const repeat = window.setInterval;
  const throttled = (/** @type {() => void} */ call) => {
    let left = firings;
    return repeat(() => left-- > 0 && call(), 1000);
  };
  Object.assign(window, { setInterval: throttled });
}

/** @type {(role: "player" | "spectator", ticket: string, options?: ViewerOptions) => Promise<void>} */
export async function open(role, ticket, options) {
  client = await (role === "player" ? Client : Spectator).open(ticket, options);
  const frame = () => {
    if (record.outcome === "") requestAnimationFrame(frame);
    if (tab.hidden) return;
    client.update().forEach(game.take);
    if (client instanceof Client)
      for (const tick of client.ticksToStamp()) client.submit(tick, game.input(tick));
  };
  frame();
}

/** @param {string} ticket */
export async function followTheManual(ticket) {
  void (await import(`${location.origin}/manual.js`)).play(ticket, game);
}

/** For the benchmark, with the inputs of tests/ports/player.c. @type {(tickets: string[], transport: Transport) => Promise<void>} */
export async function playMany(tickets, transport) {
  for (const ticket of tickets) {
    const one = await Client.open(ticket, { transports: [transport] });
    const { player } = one.info();
    setInterval(() => {
      one.update();
      for (const tick of one.ticksToStamp())
        one.submit(tick, new Uint8Array([tick, tick / 2 + player * 64, 1]));
    }, 8);
  }
}
