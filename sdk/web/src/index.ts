// Tidewater's client library, for browsers. Each call is its namesake in include/tidewater/client.h, on the
// clock of performance.now(). Bytes that it returns are yours to keep.
import type { Sessions } from "./core.js";
import { Driver } from "./driver.js";
import type {
  Build,
  Event,
  Gateway,
  MatchInfo,
  Options,
  Predict,
  Screen,
  SpectatorStatus,
  Stats,
  ViewerOptions,
} from "./types.js";

export { loadPredict } from "./predict.js";
export type * from "./types.js";

const TOO_LARGE = -3;

function bytesOf(data: ArrayBuffer | ArrayBufferView): Uint8Array {
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  if (data instanceof ArrayBuffer) return new Uint8Array(data);
  throw new TypeError("bytes must be an ArrayBuffer, a typed array or a DataView");
}

function whole(name: string, value: number): number {
  if (value >>> 0 !== value) throw new RangeError(`${name} must be a whole number from 0 to 4294967295`);
  return value;
}

function numberOf(answer: number, limit: string): number | null {
  if (answer === TOO_LARGE) throw new RangeError(limit);
  return answer < 0 ? null : answer;
}

function understanding({ game = "", dialect = 0 }: ViewerOptions) {
  if (typeof game !== "string") throw new TypeError("game must be a string");
  const [first, last] = Array.isArray(dialect) ? dialect : [dialect, dialect];
  const [oldest, newest] = [whole("dialect", first), whole("dialect", last)];
  if (oldest > newest) throw new RangeError("dialect must have the oldest first");
  return (session: Sessions["Player" | "Spectator"]) => session.understand(game, oldest, newest);
}

class Viewer<Name extends "Player" | "Spectator"> {
  #inTrouble = false;
  #closed = false;

  protected constructor(protected readonly driver: Driver<Name>) {}

  /** Call it once a frame. It reads what has come, sends what is due, and returns the events since the last call. */
  update(): Event[] {
    this.driver.update();
    const events = this.driver.session.poll();
    this.#closed ||= events.at(-1)?.kind === "closed";
    const message = this.#closed ? "" : this.driver.session.trouble();
    if (message !== "" && !this.#inTrouble)
      events.unshift({ kind: "no_way_in", message, arrivedMs: performance.now() });
    this.#inTrouble = message !== "";
    return events;
  }

  /** The one that the match runs. */
  build(): Build {
    return this.driver.session.build();
  }

  /** Null before the first view. */
  screen(): Screen | null {
    return this.driver.session.screen();
  }

  /** The one in use, or null while none is connected. */
  gateway(): Gateway | null {
    return this.driver.session.gateway();
  }

  /** Frees it and its connections, and tells the match nothing. */
  close() {
    this.driver.close();
  }
}

export class Client extends Viewer<"Player"> {
  /** Rejects, and says why, if the ticket is bad or no gateway lets it in. */
  static async open(ticket: string, options: ViewerOptions = {}): Promise<Client> {
    return new Client(await Driver.open("Player", ticket, options, understanding(options)));
  }

  info(): MatchInfo {
    return this.driver.session.info();
  }

  stats(): Stats {
    return this.driver.session.stats();
  }

  /** The ticks whose inputs should be submitted now, the oldest first. Each is given once. */
  *ticksToStamp(): Generator<number, void> {
    for (let tick = this.driver.session.tickToStamp(); tick !== 0; tick = this.driver.session.tickToStamp())
      yield tick;
  }

  /** Returns the input's seq, or null if the player is not playing or has too many inputs without a verdict. */
  submit(
    tick: number,
    bytes: ArrayBuffer | ArrayBufferView,
    ifLate: "refuse" | "move" = "refuse",
  ): number | null {
    if (ifLate !== "refuse" && ifLate !== "move") throw new TypeError('ifLate must be "refuse" or "move"');
    const answer = this.driver.session.submit(whole("tick", tick), bytesOf(bytes), ifLate === "move");
    return numberOf(answer, "an input has at most 32 bytes");
  }

  /** Returns the command's number, or null as submit() does. */
  command(bytes: ArrayBuffer | ArrayBufferView): number | null {
    return numberOf(this.driver.session.command(bytesOf(bytes)), "a command has at most 1024 bytes");
  }

  /** The newest view, with the player moved by each input that it does not yet reflect. Null before the first. */
  predict(step: Predict): Uint8Array | null {
    // An exception must not unwind through WebAssembly.
    const thrown: unknown[] = [];
    const predicted = this.driver.session.predict((view, input) => {
      try {
        step(view, input);
      } catch (error) {
        thrown.push(error);
      }
    });
    if (thrown.length > 0) throw thrown[0];
    return predicted;
  }

  setFrameRate(framesPerS: number) {
    this.driver.session.setFrameRate(whole("framesPerS", framesPerS));
  }

  /** Tells the match that the player is going. A "closed" event follows. */
  leave() {
    this.driver.session.leave();
  }
}

export class Spectator extends Viewer<"Spectator"> {
  static async open(ticket: string, options: ViewerOptions = {}): Promise<Spectator> {
    return new Spectator(await Driver.open("Spectator", ticket, options, understanding(options)));
  }

  status(): SpectatorStatus {
    return this.driver.session.status();
  }
}

/** Round trips in milliseconds by site, and null for one that did not answer: a player's `rtt_ms` for the backend. */
export async function ping(ticket: string, options: Options = {}): Promise<Record<string, number | null>> {
  const driver = await Driver.open("Ping", ticket, options);
  await driver.until((session) => !session.update());
  const sites = driver.session.sites();
  driver.close();
  return Object.fromEntries(sites.map(({ site, rttUs }) => [site, rttUs < 0 ? null : rttUs / 1000]));
}
