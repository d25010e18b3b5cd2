/** @import { Player, Point, Scene } from "./bridge.js" */

const TEAM_COLOURS = ["#f5b84b", "#4cc9f0"];
const BODY_RADIUS = 0.45;
const TRAIL_MS = 350;

/** @type {(canvas: HTMLCanvasElement) => CanvasRenderingContext2D} */
export function penFor(canvas) {
  const pen = canvas.getContext("2d");
  if (!pen) throw new Error("this browser cannot draw on a canvas");
  return pen;
}

/** Draws the rooftop, in metres. */
export class Arena {
  /** Each player's last rail shot. @type {{shot: number, from: Point, to: Point, seenMs: number}[]} */
  #trails = [];
  #walls = new Path2D();

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {string[]} map
   */
  constructor(canvas, map) {
    this.pen = penFor(canvas);
    this.columns = map[0].length;
    this.rows = map.length;
    map.forEach((row, y) => {
      for (const wall of row.matchAll(/#+/g)) this.#walls.rect(wall.index, y, wall[0].length, 1);
    });
  }

  /** @param {Scene | null} scene */
  draw(scene) {
    this.#drawRoof();
    if (!scene) return;
    for (const { at, health } of scene.pickups) this.#drawPickup(at, health);
    for (const { at, tail, team } of scene.bolts) this.#line(tail, at, TEAM_COLOURS[team], 0.18);
    for (const [index, player] of scene.players.entries()) {
      this.#drawTrail(player, index);
      if (player.alive) this.#drawPlayer(player, index === scene.me);
    }
  }

  #drawRoof() {
    const { pen, columns, rows } = this;
    const scale = Math.max(1, Math.round((pen.canvas.clientWidth * devicePixelRatio) / columns));
    if (pen.canvas.width !== scale * columns)
      Object.assign(pen.canvas, { width: scale * columns, height: scale * rows });
    pen.setTransform(scale, 0, 0, scale, 0, 0);
    pen.lineCap = "round";
    pen.fillStyle = "#131c2c";
    pen.fillRect(0, 0, columns, rows);
    for (let x = 4; x < columns; x += 4) this.#line([x, 0], [x, rows], "#1a2538", 0.06);
    for (let y = 4; y < rows; y += 4) this.#line([0, y], [columns, y], "#1a2538", 0.06);
    pen.translate(0.15, 0.25);
    pen.fillStyle = "#0a0f19";
    pen.fill(this.#walls);
    pen.translate(-0.15, -0.25);
    pen.fillStyle = "#35476a";
    pen.fill(this.#walls);
  }

  /** @type {(at: Point, health: boolean) => void} */
  #drawPickup([x, y], health) {
    const colour = health ? "#52d69a" : "#b79cff";
    this.#ring([x, y], 0.55, colour, 0.06);
    if (health) this.#line([x - 0.25, y], [x + 0.25, y], colour, 0.16);
    this.#line([x, y - 0.25], [x, y + 0.25], colour, 0.16);
  }

  /** @type {(player: Player, index: number) => void} */
  #drawTrail({ rail_shot, rail_end, at, team }, index) {
    const now = performance.now();
    if (rail_shot !== this.#trails[index]?.shot) {
      const fresh = rail_shot > this.#trails[index]?.shot;
      this.#trails[index] = { shot: rail_shot, from: at, to: rail_end, seenMs: fresh ? now : -TRAIL_MS };
    }
    const { from, to, seenMs } = this.#trails[index];
    const strength = 1 - (now - seenMs) / TRAIL_MS;
    if (strength <= 0) return;
    this.pen.globalAlpha = strength;
    this.#line(from, to, TEAM_COLOURS[team], 0.22);
    this.#line(from, to, "white", 0.07);
    this.pen.globalAlpha = 1;
  }

  /** @type {(player: Player, isMe: boolean) => void} */
  #drawPlayer({ at, aim, team, health, shielded, overdrive }, isMe) {
    const [x, y] = at;
    const angle = 2 * Math.PI * aim;
    this.#line(at, [x + 0.8 * Math.cos(angle), y + 0.8 * Math.sin(angle)], "#e3eaf4", 0.18);
    this.#ring(at, BODY_RADIUS / 2, TEAM_COLOURS[team], BODY_RADIUS);
    if (shielded || overdrive) this.#ring(at, 0.7, overdrive ? "#b79cff" : "#93a3ba", 0.09);
    this.#line([x - 0.5, y - 0.95], [x + 0.5, y - 0.95], "#28364d", 0.14);
    this.#line(
      [x - 0.5, y - 0.95],
      [x - 0.5 + health / 100, y - 0.95],
      health > 35 ? "#52d69a" : "#ff6f7d",
      0.14,
    );
    if (!isMe) return;
    this.#ring(at, BODY_RADIUS, "white", 0.12);
    Object.assign(this.pen, {
      fillStyle: "white",
      font: "bold 0.7px system-ui, sans-serif",
      textAlign: "center",
    });
    this.pen.fillText("you", x, y + 1.35);
  }

  /** @type {(from: Point, to: Point, colour: string, width: number) => void} */
  #line(from, to, colour, width) {
    this.pen.beginPath();
    this.pen.moveTo(...from);
    this.pen.lineTo(...to);
    this.#stroke(colour, width);
  }

  /** @type {(at: Point, radius: number, colour: string, width: number) => void} */
  #ring(at, radius, colour, width) {
    this.pen.beginPath();
    this.pen.arc(...at, radius, 0, 2 * Math.PI);
    this.#stroke(colour, width);
  }

  /** @type {(colour: string, width: number) => void} */
  #stroke(colour, width) {
    this.pen.strokeStyle = colour;
    this.pen.lineWidth = width;
    this.pen.stroke();
  }
}
