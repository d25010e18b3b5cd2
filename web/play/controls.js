/** @import { Point } from "./bridge.js" */

/** The bits of brawl::Button. */
const BUTTONS = { Mouse0: 1, Mouse2: 2, KeyE: 2, Space: 4 };
const LEFT = ["KeyA", "ArrowLeft"];
const RIGHT = ["KeyD", "ArrowRight"];
const UP = ["KeyW", "ArrowUp"];
const DOWN = ["KeyS", "ArrowDown"];
const KEYS = new Set([...LEFT, ...RIGHT, ...UP, ...DOWN, ...Object.keys(BUTTONS)]);

/** The keyboard and the mouse. Keys go by their place, so any layout works. */
export class Controls {
  /** @type {Set<string>} */
  #held = new Set();
  /** Since the last reading, so that a tap between two frames counts. @type {Set<string>} */
  #tapped = new Set();
  /** @type {Point} */
  #pointer = [0, 0];

  /**
   * @param {HTMLCanvasElement} arena
   * @param {number} widthMetres
   */
  constructor(arena, widthMetres) {
    addEventListener("keydown", (event) => {
      const slides = event.target instanceof HTMLInputElement && event.code.startsWith("Arrow");
      if (!KEYS.has(event.code) || slides || event.ctrlKey || event.metaKey || event.altKey) return;
      event.preventDefault();
      this.#press(event.code);
    });
    addEventListener("keyup", (event) => {
      // Or a dash would also press the button that was last clicked.
      if (event.code === "Space") event.preventDefault();
      this.#held.delete(event.code);
    });
    // A slider keeps the arrow keys only if the keyboard brought the focus there.
    addEventListener("pointerup", ({ target }) => target instanceof HTMLInputElement && target.blur());
    addEventListener("blur", () => this.#held.clear());
    arena.addEventListener("mousedown", (event) => this.#press(`Mouse${event.button}`));
    addEventListener("mouseup", (event) => this.#held.delete(`Mouse${event.button}`));
    arena.addEventListener("contextmenu", (event) => event.preventDefault());
    addEventListener("mousemove", (event) => {
      const box = arena.getBoundingClientRect();
      const metres = widthMetres / box.width;
      this.#pointer = [(event.clientX - box.left) * metres, (event.clientY - box.top) * metres];
    });
  }

  /** @param {string} code */
  #press(code) {
    this.#held.add(code);
    this.#tapped.add(code);
  }

  /** @param {Point} from Where the player stands. */
  read([fromX, fromY]) {
    const down = new Set([...this.#held, ...this.#tapped]);
    this.#tapped.clear();
    /** @param {string[]} codes */
    const any = (codes) => Number(codes.some((code) => down.has(code)));
    return {
      x: any(RIGHT) - any(LEFT),
      y: any(DOWN) - any(UP),
      aim: Math.atan2(this.#pointer[1] - fromY, this.#pointer[0] - fromX) / (2 * Math.PI),
      buttons: Object.entries(BUTTONS).reduce((bits, [code, bit]) => (down.has(code) ? bits | bit : bits), 0),
    };
  }
}
