// Between the model's coordinates and the canvas's pixels. Both axes have one scale, unless it is stretched.

const MARGIN = { left: 62, top: 12, right: 96, bottom: 34 };
const ZOOM_MAX = 1e7;

export class Camera {
  home = [0, 0, 1, 1];
  centre = [0.5, 0.5];
  zoom = 1;
  isStretched = false;
  frame = { left: 0, top: 0, width: 1, height: 1 };

  constructor(margin = MARGIN) {
    this.margin = margin;
  }

  resize(width, height) {
    const { left, top, right, bottom } = this.margin;
    this.frame = { left, top, width: Math.max(1, width - left - right), height: Math.max(1, height - top - bottom) };
  }

  fit(box = this.home) {
    [this.home, this.zoom, this.centre] = [box, 1, [(box[0] + box[2]) / 2, (box[1] + box[3]) / 2]];
  }

  get isHome() {
    return this.zoom === 1 && this.centre.every((value, i) => value === (this.home[i] + this.home[i + 2]) / 2);
  }

  look(centre, zoom) {
    this.centre = centre.map((value, i) => Math.max(this.home[i], Math.min(this.home[i + 2], value)));
    this.zoom = Math.max(0.5, Math.min(ZOOM_MAX, zoom));
  }

  /** Pixels for each of the model's units, across and up. */
  get scale() {
    const [u0, v0, u1, v1] = this.home;
    const filling = [this.frame.width / (u1 - u0), this.frame.height / (v1 - v0)];
    return filling.map((each) => this.zoom * (this.isStretched ? each : Math.min(...filling)));
  }

  toScreen([u, v]) {
    const { frame, centre, scale } = this;
    return [
      frame.left + frame.width / 2 + (u - centre[0]) * scale[0],
      frame.top + frame.height / 2 - (v - centre[1]) * scale[1],
    ];
  }

  toModel([x, y]) {
    const { frame, centre, scale } = this;
    return [
      centre[0] + (x - frame.left - frame.width / 2) / scale[0],
      centre[1] - (y - frame.top - frame.height / 2) / scale[1],
    ];
  }

  /** A box as x, y, width and height on the canvas. */
  rectangle([u0, v0, u1, v1]) {
    return [...this.toScreen([u0, v1]), (u1 - u0) * this.scale[0], (v1 - v0) * this.scale[1]];
  }

  /** The part of the domain in sight. It is never empty, because the centre stays inside. */
  get visible() {
    const { left, top, width, height } = this.frame;
    const seen = [...this.toModel([left, top + height]), ...this.toModel([left + width, top])];
    return seen.map((edge, i) => (i < 2 ? Math.max : Math.min)(edge, this.home[i]));
  }

  pan(dx, dy) {
    this.look([this.centre[0] - dx / this.scale[0], this.centre[1] + dy / this.scale[1]], this.zoom);
  }

  magnify(factor, pixel = this.toScreen(this.centre)) {
    const fixed = this.toModel(pixel);
    this.look(this.centre, this.zoom * factor);
    const [x, y] = this.toScreen(fixed);
    this.pan(pixel[0] - x, pixel[1] - y);
  }
}
