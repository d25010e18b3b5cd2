import type { Predict } from "./types.js";

/** What predict.c exports. */
interface Exports {
  memory: WebAssembly.Memory;
  _initialize?(): void;
  view(): number;
  input(): number;
  start(): number;
  predict(seq: number, player: number, size: number): void;
}

const OPTIONS_BYTES_MAX = 16 * 1024 - 1;

/** Gives the `predict` of a game that was compiled with predict.c. `options` are the game's, as in the mesh file. */
export async function loadPredict(module: string | URL | BufferSource, options = ""): Promise<Predict> {
  let bytes = module;
  if (typeof bytes === "string" || bytes instanceof URL) {
    const response = await fetch(bytes);
    if (!response.ok) throw new Error(`cannot fetch ${bytes}: status ${response.status}`);
    bytes = await response.arrayBuffer();
  }
  const compiled = await WebAssembly.compile(bytes);
  // A game makes no system calls, but its C library may name some.
  const imports: Record<string, WebAssembly.ModuleImports> = {};
  for (const { module: from, name } of WebAssembly.Module.imports(compiled)) {
    imports[from] ??= {};
    imports[from][name] = () => {
      throw new Error(`the game called ${name}, which a browser does not provide`);
    };
  }
  const game = (await WebAssembly.instantiate(compiled, imports)).exports as unknown as Exports;
  if (typeof game.predict !== "function") throw new Error("the game was not compiled with predict.c");
  const at = (address: number, size: number) => new Uint8Array(game.memory.buffer, address, size);

  game._initialize?.();
  new TextEncoder().encodeInto(options, at(game.view(), OPTIONS_BYTES_MAX));
  const viewBytes = game.start();
  if (viewBytes < 0)
    throw new Error(viewBytes === -1 ? "the game refused its options" : "the game has no predict");
  return (view, input) => {
    if (view.length !== viewBytes)
      throw new Error(`the match's views have ${view.length} bytes, and this build's have ${viewBytes}`);
    at(game.view(), viewBytes).set(view);
    at(game.input(), input.bytes.length).set(input.bytes);
    game.predict(input.seq, input.player, input.bytes.length);
    view.set(at(game.view(), viewBytes));
  };
}
