// The structures of tidewater/client.h and spectator.h, which explain each field. They are in include/.

export type Transport = "webtransport" | "websocket";

export interface Options {
  /** Those to try, the preferred one first. By default both, WebTransport first. */
  transports?: readonly Transport[];
}

/** Which builds a player or a spectator can read. With a match of any other, it closes with "wrong_build". */
export interface ViewerOptions extends Options {
  /** The game's name. By default, any. */
  game?: string;
  /** One dialect, or the oldest and the newest. By default, 0. */
  dialect?: number | readonly [number, number];
}

export interface Build {
  game: string;
  version: string;
  dialect: number;
}

export interface Gateway {
  url: string;
  transport: Transport;
}

export interface MatchInfo {
  match: string;
  player: number;
  team: number;
  playerCount: number;
  tickRate: number;
  viewBytes: number;
}

/** What became of one input. No failure will change it. */
export interface Verdict {
  kind: "verdict";
  seq: number;
  fate: "applied" | "moved" | "too_late" | "too_far_ahead" | "out_of_order" | "match_over";
  stamp: number;
  lateTicks: number;
}

export interface Result {
  reason:
    | "finished"
    | "by_backend"
    | "expired"
    | "abandoned"
    | "too_long"
    | "nondeterministic"
    | "game_fault";
  finalTick: number;
  /** The game's JSON, as text. */
  outcome: string;
}

export type CloseCause =
  | "saved"
  | "left"
  | "replaced"
  | "presumed_lost"
  | "no_such_match"
  | "unreachable"
  | "revoked"
  | "no_view"
  | "datagrams_too_large"
  | "wrong_build";

/** `arrivedMs` is on the clock of performance.now(). Skip kinds that you don't know. */
export type Event = { arrivedMs: number } & (
  | { kind: "joined"; nextSeq: number; firstTick: number; earlierVerdicts: Verdict[]; nextCommand: number }
  | {
      kind: "frame";
      epoch: number;
      number: number;
      head: number;
      correctedFrom: number;
      replayedTicks: number;
      view: Uint8Array;
    }
  | { kind: "confirmed"; epoch: number; tick: number; final: boolean; view: Uint8Array }
  | Verdict
  | { kind: "command"; number: number; tick: number }
  | {
      kind: "match";
      number: number;
      tick: number;
      what: "player_joined" | "player_left" | "player_timed_out" | "game_event";
      player: number;
      bytes: Uint8Array;
    }
  | { kind: "gap"; from: number; to: number }
  | { kind: "lead"; seq: number; leadUs: number }
  | { kind: "no_way_in"; message: string }
  | { kind: "closed"; cause: CloseCause; message: string; result: Result | null }
);

/** What to draw: the world `fraction` of the way from one view to the other. */
export interface Screen {
  tick: number;
  fromTick: number;
  toTick: number;
  fraction: number;
  fromView: Uint8Array;
  toView: Uint8Array;
}

export interface Input {
  seq: number;
  player: number;
  bytes: Uint8Array;
}

/** Moves `input.player` by one input, in place. It must not keep `view`, or call the client. */
export type Predict = (view: Uint8Array, input: Input) => void;

export interface Stats {
  bytesSent: number;
  bytesReceived: number;
  datagramsSent: number;
  datagramsReceived: number;
  frames: number;
  framesMissed: number;
  openInputs: number;
  epoch: number;
  authority: number;
  pathChanges: number;
  rttUs: number;
  targetLeadUs: number;
  frameStride: number;
  downlinkLimited: boolean;
  downlinkLossPermille: number;
  uplinkLimited: boolean;
  uplinkQueueUs: number;
  datagramBytesMax: number;
}

export interface SpectatorStatus {
  match: string;
  audience: { scope: "everyone" | "team" | "player"; index: number };
  delayS: number;
  phase: "seeking" | "waiting" | "watching" | "closed";
  waitMs: number;
  playerCount: number;
  tickRate: number;
  viewBytes: number;
  relay: number;
  bytesSent: number;
  bytesReceived: number;
}
