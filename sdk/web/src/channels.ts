// Connections to gateways, in the form that native/platform.cpp calls. The library chooses among them.
import type { Transport } from "./types.js";

const WAITING_MAX = 512;
/** Inputs that waited behind more than this would be stale, and the library repeats what matters. */
const UNSENT_BYTES_MAX = 16 * 1024;
/** A browser tells only its console what went wrong. */
const NOT_OPENED = "it cannot be reached, or this browser does not trust its certificate for that name";

export interface Dialer {
  carriers: readonly Transport[];
  dial(url: string, transport: Transport): Channel;
}

export class Channel {
  failure = "";
  send: (message: Uint8Array) => void = () => {};
  close: () => void = () => {};
  readonly #waiting: { bytes: Uint8Array; at: number }[] = [];
  readonly #onNews: () => void;
  #opened = false;

  constructor(url: string, transport: Transport, onNews: () => void) {
    this.#onNews = onNews;
    const run = transport === "websocket" ? this.#overWebSocket(url) : this.#overWebTransport(url);
    const end = (error?: unknown) => {
      const forbidden = error instanceof DOMException && error.name === "SecurityError";
      this.failure = forbidden ? error.message : this.#opened ? "the connection was closed" : NOT_OPENED;
      onNews();
    };
    run.then(end, end);
  }

  receive(into: Uint8Array): { size: number; at: number } | undefined {
    const next = this.#waiting.shift();
    if (!next) return undefined;
    const bytes = next.bytes.subarray(0, into.length);
    into.set(bytes);
    return { size: bytes.length, at: next.at };
  }

  #take(bytes: Uint8Array) {
    if (this.#waiting.push({ bytes, at: performance.now() }) > WAITING_MAX) this.#waiting.shift();
    this.#opened = true;
    this.#onNews();
  }

  async #overWebSocket(url: string) {
    const socket = new WebSocket(`${url}/v1/tunnel`);
    socket.binaryType = "arraybuffer";
    socket.onmessage = ({ data }) => data instanceof ArrayBuffer && this.#take(new Uint8Array(data));
    this.close = () => socket.close();
    this.send = (message) => {
      if (socket.readyState === WebSocket.OPEN && socket.bufferedAmount < UNSENT_BYTES_MAX)
        socket.send(message);
    };
    await new Promise((resolve) => {
      socket.onclose = socket.onerror = resolve;
    });
  }

  async #overWebTransport(url: string) {
    const session = new WebTransport(`${url.replace(/^wss:/, "https:")}/v1/tunnel`);
    session.closed.catch(() => {});
    this.close = () => session.close();
    await session.ready;
    const writer = session.datagrams.writable.getWriter();
    let unsent = 0;
    this.send = (message) => {
      if (unsent >= UNSENT_BYTES_MAX) return;
      const size = message.length;
      const settle = () => {
        unsent -= size;
      };
      unsent += size;
      writer.write(message).then(settle, settle);
    };
    const reader = session.datagrams.readable.getReader();
    for (let next = await reader.read(); !next.done; next = await reader.read()) this.#take(next.value);
  }
}
