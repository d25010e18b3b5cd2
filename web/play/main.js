// Once a frame: send the controls and sliders to the bridge, and draw what comes back.
import { byId, show } from "../shared/dom.js";
import { Arena } from "./arena.js";
import * as bridge from "./bridge.js";
import { Controls } from "./controls.js";
import { showOverlay } from "./overlay.js";

/** @import { Point } from "./bridge.js" */

const SLIDERS = ["delay_ms", "jitter_ms", "loss_pct"];
const RETRY_MS = 250;

function readSliders() {
  return Object.fromEntries(
    SLIDERS.map((id) => {
      const slider = byId(id, HTMLInputElement);
      show(byId(`${id}-shown`, HTMLElement), slider.value);
      return [id, slider.valueAsNumber];
    }),
  );
}

/** All tabs drive one player, so they must agree on its line. */
function shareSliders() {
  const tabs = new BroadcastChannel("sliders");
  addEventListener("input", () => tabs.postMessage(readSliders()));
  tabs.addEventListener("message", ({ data }) => {
    if (data === "opened") tabs.postMessage(readSliders());
    else for (const id of SLIDERS) byId(id, HTMLInputElement).valueAsNumber = data[id];
  });
  tabs.postMessage("opened");
}

/** @param {unknown} error */
const explain = (error) =>
  show(byId("notice", HTMLElement), error instanceof Error ? `${error.message}.` : String(error));

/** @type {(kind: "kill" | "pause", key: string) => void} */
function offerFault(kind, key) {
  const button = byId(kind, HTMLButtonElement);
  button.addEventListener("click", () => bridge.strike(kind).catch(explain));
  addEventListener("keydown", (event) => {
    if (event.key.toLowerCase() === key && !event.repeat && !event.ctrlKey && !event.metaKey) button.click();
  });
}

async function play() {
  const venue = await bridge.venue();
  const canvas = byId("arena", HTMLCanvasElement);
  const arena = new Arena(canvas, venue.map);
  const controls = new Controls(canvas, arena.columns);
  /** @type {Point} */
  let position = [0, 0];
  for (;;) {
    const nextFrame = new Promise(requestAnimationFrame);
    const state = await bridge.frame({ ...controls.read(position), ...readSliders() }).catch(explain);
    if (!state) {
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      continue;
    }
    if (state.scene) position = state.scene.players[state.scene.me].at;
    arena.draw(state.scene);
    showOverlay(state, venue);
    await nextFrame;
  }
}

shareSliders();
offerFault("kill", "k");
offerFault("pause", "p");
addEventListener("hashchange", () => location.reload());
play().catch(explain);
