// Keeps one object of the library going while the game does not: as it connects, and in a hidden tab, which
// gets no animation frames and few timers, but still gets its messages.
import { Channel } from "./channels.js";
import load, { type Core, type Sessions } from "./core.js";
import type { Options, Transport } from "./types.js";

const TRANSPORTS: readonly Transport[] = ["webtransport", "websocket"];
const UNATTENDED_MS = 50;

let loading: Promise<Core> | undefined;

function usable(wanted: readonly Transport[]): Transport[] {
  if (!Array.isArray(wanted) || wanted.length === 0 || !wanted.every((name) => TRANSPORTS.includes(name)))
    throw new TypeError('transports must list "webtransport", "websocket" or both');
  const found = [...new Set<Transport>(wanted)].filter(
    (name) => name === "websocket" || "WebTransport" in globalThis,
  );
  if (found.length === 0) throw new Error("this browser has no WebTransport, or the page is not on HTTPS");
  return found;
}

export class Driver<Name extends keyof Sessions> {
  #session: Sessions[Name] | null;
  #timer: ReturnType<typeof setInterval> | undefined;
  #updatedAt = Number.NEGATIVE_INFINITY;
  #attend = () => {};

  private constructor(core: Core, name: Name, ticket: string, carriers: Transport[]) {
    const dial = (url: string, transport: Transport) => new Channel(url, transport, () => this.#wake());
    this.#session = new core[name](ticket, { carriers, dial });
  }

  /** Resolves once a gateway has let it in. `prepare` comes before its first update. */
  static async open<Name extends keyof Sessions>(
    name: Name,
    ticket: string,
    options: Options,
    prepare?: (session: Sessions[Name]) => void,
  ) {
    if (typeof ticket !== "string") throw new TypeError("the ticket must be a string");
    const carriers = usable(options.transports ?? TRANSPORTS);
    loading ??= load().catch((cause) => {
      loading = undefined;
      throw new Error("cannot run WebAssembly; a Content-Security-Policy must allow 'wasm-unsafe-eval'", {
        cause,
      });
    });
    const driver = new Driver(await loading, name, ticket.trim(), carriers);
    prepare?.(driver.session);
    await driver.until((session) => session.trouble() !== "" || session.connect());
    const trouble = driver.session.trouble();
    if (trouble === "") return driver;
    driver.close();
    throw new Error(trouble);
  }

  get session(): Sessions[Name] {
    if (!this.#session) throw new Error("close() has been called");
    return this.#session;
  }

  /** Calls `step` at every piece of news until it returns true, and then goes back to standing in for the game. */
  until(step: (session: Sessions[Name]) => boolean): Promise<void> {
    return new Promise((resolve) => {
      this.#attend = () => {
        if (!step(this.session)) return;
        this.#attend = () => performance.now() - this.#updatedAt >= UNATTENDED_MS && this.#turn();
        resolve();
      };
      this.#wake();
    });
  }

  update() {
    this.#updatedAt = performance.now();
    this.#turn();
  }

  #turn() {
    if (!this.session.update()) clearInterval(this.#timer);
  }

  /** The timer starts afresh, since one that has repeated a few times in a hidden tab fires only once a minute. */
  #wake() {
    if (!this.#session) return;
    clearInterval(this.#timer);
    this.#timer = setInterval(() => this.#attend(), UNATTENDED_MS);
    this.#attend();
  }

  close() {
    clearInterval(this.#timer);
    this.#session?.delete();
    this.#session = null;
  }
}
