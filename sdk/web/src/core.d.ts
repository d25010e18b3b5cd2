// What native/bindings.cpp exports.
import type { Dialer } from "./channels.js";
import type { Build, Event, Gateway, MatchInfo, Predict, Screen, SpectatorStatus, Stats } from "./types.js";

export interface Session {
  trouble(): string;
  /** Call it until it returns true, and from then on update(), until that returns false. */
  connect(): boolean;
  update(): boolean;
  delete(): void;
}

export interface Viewer extends Session {
  understand(game: string, oldest: number, newest: number): void;
  build(): Build;
  poll(): Event[];
  screen(): Screen | null;
  gateway(): Gateway | null;
}

export interface Player extends Viewer {
  info(): MatchInfo;
  stats(): Stats;
  tickToStamp(): number;
  setFrameRate(framesPerS: number): void;
  leave(): void;
  submit(tick: number, bytes: Uint8Array, moveIfLate: boolean): number;
  command(bytes: Uint8Array): number;
  predict(step: Predict): Uint8Array | null;
}

export interface Sessions {
  Player: Player;
  Spectator: Viewer & { status(): SpectatorStatus };
  Ping: Session & { sites(): { site: string; rttUs: number }[] };
}

export type Core = { [Name in keyof Sessions]: new (ticket: string, dialer: Dialer) => Sessions[Name] };

export default function load(): Promise<Core>;
