// The plane that the map shows. A flat box or point is in its two axes; the model's own may have three.

const AXES = { z: [0, 1, 2], y: [0, 2, 1], x: [1, 2, 0] }; // across, up, through

export const dimOf = (spec) => spec.domain.length / 2;

/** Whether its fields can be written along a line. */
export const hasLines = (spec) => spec.traits.boxes && dimOf(spec) === 2 && !spec.is_row;

/** How many of a level's cells lie along one of level 0. */
export const refinement = ({ ratio }, level, axis) =>
  Array.isArray(ratio) ? ratio.slice(0, level).reduce((all, each) => all * (each[axis] ?? each), 1) : ratio ** level;

/** The position that is so many of a level's cells from the domain's low side. */
export function placeOf(spec, level, axis, cells) {
  const [count, finer, edges] = [spec.cells[axis], refinement(spec, level, axis), spec.coordset?.[axis]];
  const [low, high] = [spec.domain[axis], spec.domain[dimOf(spec) + axis]];
  if (!edges?.length) return low + cells * ((high - low) / (count * finer));
  const coarse = Math.min(Math.floor(cells / finer), count - 1);
  return edges[coarse] + (cells / finer - coarse) * (edges[coarse + 1] - edges[coarse]);
}

/** A cell's size along each axis, or 0 along a stretched one. */
export function spacing(spec, level) {
  const side = (axis) => (spec.coordset?.[axis]?.length ? 0 : spec.domain[dimOf(spec) + axis] - spec.domain[axis]);
  return spec.cells.map((cells, axis) => side(axis) / (cells * refinement(spec, level, axis)));
}

export class Plane {
  constructor(axis = "z", offset = 0) {
    Object.assign(this, { axis, offset });
    [this.across, this.up, this.through] = AXES[axis];
    this.names = ["xyz"[this.across], "xyz"[this.up]];
  }

  /** Whether an object can be drawn in this plane. */
  suits(spec) {
    return dimOf(spec) === 3 || (dimOf(spec) === 2 && this.axis === "z");
  }

  flatPoint(point) {
    return [Number(point[this.across]), Number(point[this.up])];
  }

  flatBox(box) {
    return [...this.flatPoint(box), ...this.flatPoint(box.slice(box.length / 2))];
  }

  point(spec, [u, v], w = this.offset) {
    const point = [];
    [point[this.across], point[this.up], point[this.through]] = [u, v, w];
    return point.slice(0, dimOf(spec) || 2);
  }

  /** In 3-D the box goes through the whole domain, unless `depth` gives its two faces. */
  box(spec, [u0, v0, u1, v1], depth = this.#depth(spec)) {
    return [...this.point(spec, [u0, v0], depth[0]), ...this.point(spec, [u1, v1], depth[1])];
  }

  /** A box leaves out its high faces, so it must end past the domain's, on which points may lie. */
  #depth({ domain }) {
    const [low, high] = [domain[this.through], domain[3 + this.through]];
    return [low, Number((high + Math.max(1e-6 * (high - low), 1e-13 * Math.abs(high))).toPrecision(15))];
  }
}
