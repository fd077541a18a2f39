// The pointer and keys on the map: panning, zooming, clicking, and drawing a point, box, polygon or line.

import { digitsFor } from "./format.js";

const CLICK_PIXELS = 4;
const CLOSE_PIXELS = 8;
const ARROWS = { ArrowLeft: [60, 0], ArrowRight: [-60, 0], ArrowUp: [0, 60], ArrowDown: [0, -60] };
const ZOOMS = { "+": 1.5, "=": 1.5, "-": 1 / 1.5 };
const HINTS = {
  point: "Click the point.",
  box: "Drag out the box.",
  polygon: "Click each corner, then the first one again or Enter.",
  line: "Click each point of the line, then the last one again or Enter.",
};
const CORNERS_MIN = { polygon: 3, line: 2 };

export const distance = (a, b) => Math.hypot(a[0] - b[0], a[1] - b[1]);
export const corners = ([u0, v0, u1, v1]) => [
  [u0, v0],
  [u1, v0],
  [u1, v1],
  [u0, v1],
];

/** `on` has moved(), changed() and clicked(pixel). */
export class Gestures {
  pixel = null; // under the pointer
  #press = null;
  #sketch = null;
  #fingers = new Map(); // the pixel of each pointer that is down

  constructor(canvas, camera, on) {
    Object.assign(this, { canvas, camera, on });
    const listen = (type, handle) =>
      canvas.addEventListener(
        type,
        (event) => {
          this.pixel = type === "pointerleave" ? null : [event.offsetX, event.offsetY];
          handle(event);
          on.changed();
        },
        { passive: false },
      );
    listen("pointerdown", (event) => this.#down(event));
    listen("pointermove", (event) => (this.#pinch(event), this.#move()));
    listen("pointerup", (event) => (this.#fingers.delete(event.pointerId), this.#up()));
    listen("pointercancel", (event) => (this.#fingers.delete(event.pointerId), (this.#press = null)));
    listen("pointerleave", () => {});
    listen("wheel", (event) => {
      event.preventDefault();
      camera.magnify(Math.exp(-event.deltaY * (event.deltaMode ? 0.05 : 0.002)), this.pixel);
      on.moved();
    });
    canvas.addEventListener("keydown", (event) => this.#key(event));
    addEventListener("keydown", (event) => event.key === "Escape" && this.#end({ escaped: true }));
  }

  /** Resolves to {points}, flat; to {escaped} if the user gives up; or to {} if something else ends the drawing. */
  draw(kind) {
    this.cancel();
    this.canvas.focus();
    return new Promise((resolve) => {
      this.#sketch = { kind, points: [], resolve };
      this.on.changed();
    });
  }

  cancel() {
    this.#end({});
  }

  get drawing() {
    return this.#sketch?.kind;
  }

  get hint() {
    return this.#sketch ? `${HINTS[this.#sketch.kind]} Esc cancels.` : "";
  }

  /** What has been drawn so far. */
  get shapes() {
    if (!this.#sketch?.points.length) return [];
    const points = [...this.#sketch.points, ...(this.pixel ? [this.here] : [])];
    return [
      this.#sketch.kind === "box" ? { points: corners([...points[0], ...points.at(-1)]), closed: true } : { points },
    ];
  }

  /** The flat point under the pointer, with no more digits than a pixel is worth. */
  get here() {
    const { scale } = this.camera;
    return this.camera.toModel(this.pixel).map((value, i) => Number(value.toPrecision(digitsFor(value, 1 / scale[i]))));
  }

  #down(event) {
    if (event.button !== 0) return;
    this.canvas.setPointerCapture(event.pointerId);
    this.#fingers.set(event.pointerId, this.pixel);
    this.#press = this.#fingers.size > 1 ? null : { last: this.pixel, dragged: false };
    if (this.#sketch?.kind === "box") this.#sketch.points = [this.here];
  }

  #pinch({ pointerId }) {
    const before = this.#fingers.get(pointerId);
    if (!before) return;
    this.#fingers.set(pointerId, this.pixel);
    const [, other] = [...this.#fingers].find(([id]) => id !== pointerId) ?? [];
    if (!other) return;
    this.camera.magnify(Math.max(1, distance(this.pixel, other)) / Math.max(1, distance(before, other)), other);
    this.on.moved();
  }

  #move() {
    const press = this.#press;
    if (!press || (!press.dragged && distance(press.last, this.pixel) < CLICK_PIXELS)) return;
    if (this.#sketch?.kind !== "box") {
      this.camera.pan(this.pixel[0] - press.last[0], this.pixel[1] - press.last[1]);
      this.on.moved();
    }
    Object.assign(press, { last: this.pixel, dragged: true });
  }

  #up() {
    const [press, sketch] = [this.#press, this.#sketch];
    this.#press = null;
    if (!press) return;
    if (sketch?.kind === "box") {
      const [start, end] = [sketch.points.pop(), this.here];
      if (!press.dragged || start[0] === end[0] || start[1] === end[1]) return;
      return this.#finish([Math.min, Math.max].map((pick) => [pick(start[0], end[0]), pick(start[1], end[1])]));
    }
    if (press.dragged) return;
    if (!sketch) return this.on.clicked(this.pixel);
    if (sketch.kind === "point") return this.#finish([this.here]);
    const near = (point) => point && distance(this.camera.toScreen(point), this.pixel) < CLOSE_PIXELS;
    const closes = sketch.kind === "polygon" && near(sketch.points[0]);
    if (!closes && !near(sketch.points.at(-1))) sketch.points.push(this.here);
    else if (this.#canFinish) this.#finish(sketch.points);
  }

  #key(event) {
    if (event.ctrlKey || event.metaKey) return;
    if (event.key === "Enter" && this.#canFinish) this.#finish(this.#sketch.points);
    else if (ARROWS[event.key]) this.camera.pan(...ARROWS[event.key]);
    else if (ZOOMS[event.key]) this.camera.magnify(ZOOMS[event.key]);
    else return;
    event.preventDefault();
    this.on.moved();
  }

  get #canFinish() {
    return this.#sketch?.points.length >= CORNERS_MIN[this.#sketch?.kind];
  }

  #finish(points) {
    this.#end({ points });
  }

  #end(result) {
    this.#sketch?.resolve(result);
    this.#sketch = null;
    this.on.changed();
  }
}
