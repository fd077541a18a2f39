// What the map shows, all from one step: a mesh's window and patches, and the points of point sets.

import { digitsFor, extremes } from "./format.js";
import { dimOf, placeOf, spacing } from "./plane.js";

const SAMPLES_MAX = 120_000;
const TOLERANCES = 4000; // across the colour scale, which has 256 shades
const PATCHES_MAX = 4000;
const POINTS_MAX = 10_000;
const MARKS_MAX = 500; // of each point set that is drawn over another object

/** `wish` is {spec, field, plane, box, pixelsPerUnit, outlines, overlays, tolerance}, and a `backdrop` to add the whole domain. */
export async function fetchScene(link, wish) {
  const { spec, field, outlines, overlays } = wish;
  const isMesh = spec.traits.windows;
  const wanted = [
    isMesh && field ? windowLayer(wish) : isMesh ? null : pointsLayer(spec, field, wish, POINTS_MAX),
    spec.traits.boxes && (outlines || !field) ? patchesLayer(wish) : null,
    isMesh && field && wish.backdrop ? windowLayer({ ...wish, ...wish.backdrop }) : null,
    ...overlays.map((other) => pointsLayer(other, null, wish, MARKS_MAX)),
  ];
  const replies = await link.queryAll(wanted.filter(Boolean).map((layer) => layer.question));
  const [main, patches, backdrop, ...marks] = wanted.map((layer) => layer?.read(replies.shift()));
  const layers = [main, patches, ...marks].filter(Boolean);
  const gaps = new Map(
    layers
      .toReversed()
      .flatMap((layer) => layer.reply.missing)
      .map((gap) => [gap.node, gap]),
  );
  const pointSets = isMesh ? marks : [main, ...marks];
  const missing = [...gaps.values()];
  return { ...wish, main: layers[0], window: isMesh ? main : null, backdrop, patches, pointSets, missing };
}

/** How far a window's samples may be off without that showing. It is a power of two, so it seldom changes. */
export function unseenError({ values, mask }, { low, high }) {
  const [least, most] = extremes(values, mask);
  const error = Math.min(most - least, high - low) / TOLERANCES;
  return error > 0 && error < Infinity ? 2 ** Math.floor(Math.log2(error)) : 0;
}

/** The box, widened to whole blocks of finest cells, so that samples stay put while the map is panned. */
function lattice({ spec, plane, box, pixelsPerUnit }) {
  const domain = plane.flatBox(spec.domain);
  const [width, height] = pixelsPerUnit.map((scale, i) => scale * (box[i + 2] - box[i]));
  const pixels = Math.max(1, Math.sqrt((width * height) / SAMPLES_MAX)); // along a sample's side
  const [across, up] = finestCell(spec, plane).map((cell, i) => {
    const size = pixels / pixelsPerUnit[i];
    if (!cell) return evenSamples(box[i], box[i + 2], Number(size.toPrecision(2)));
    const step = cell * Math.max(1, Math.round(size / cell));
    const first = Math.floor((box[i] - domain[i]) / step);
    const samples = Math.max(1, Math.ceil((box[i + 2] - domain[i]) / step - 1e-6) - first);
    // Samples of several cells are moved a hair off the cells' edges, where rounding would choose which is read.
    const hair = step > cell ? cell / (4 * samples) : 0;
    return {
      low: domain[i] + first * step - hair,
      high: Math.min(domain[i + 2], domain[i] + (first + samples) * step) - hair,
      samples,
    };
  });
  return { flat: [across.low, up.low, across.high, up.high], shape: [up.samples, across.samples] };
}

/** Its sides on the map, which are 0 where samples can't follow cells: those of a staggered mesh hold several values. */
function finestCell(spec, plane) {
  const inCells = spec.cells?.length && Object.values(spec.fields).every((it) => it.association === "element");
  return inCells ? plane.flatPoint(spacing(spec, spec.levels - 1)) : [0, 0];
}

/** They lie at whole multiples of the step, so that a few digits say exactly where each is. */
function evenSamples(low, high, step) {
  const [first, last] = [Math.round(low / step), Math.round(high / step)];
  return { low: (first - 0.5) * step, high: (last + 0.5) * step, samples: last - first + 1 };
}

// A layer is {question, read(reply)}.

function windowLayer(wish) {
  const { spec, field, plane, tolerance } = wish;
  const { flat, shape } = lattice(wish);
  const slice = dimOf(spec) === 3 ? { axis: plane.axis, offset: plane.offset } : {};
  const rounding = tolerance ? { tolerance, dtype: "float32" } : {};
  const args = { field, region: plane.box(spec, flat), shape, ...slice, ...rounding };
  return { question: { object: spec.name, view: "window", args }, read: readWindow };
}

export function readWindow(reply) {
  const { value, mask, unreachable, extent } = reply.result;
  return { reply, value, values: value.data, mask: mask?.data, unreachable: unreachable?.data, extent };
}

function patchesLayer({ spec, plane, box }) {
  // A region selects by cell centres, so it must reach half of the coarsest cell beyond what is in sight.
  const widest = (edges) => Math.max(...edges.slice(1).map((edge, i) => edge - edges[i]));
  const reach = spacing(spec, 0).map((size, axis) => 0.51 * size || widest(spec.coordset[axis]));
  const dim = dimOf(spec);
  const region = plane
    .box(spec, box, [plane.offset, plane.offset])
    .map((edge, i) => edge + (i < dim ? -1 : 1) * reach[i % dim]);
  // On a globe, what lies beyond these edges is the other side.
  [region[0], region[dim]] = [Math.max(region[0], spec.domain[0]), Math.min(region[dim], spec.domain[dim])];
  const question = { object: spec.name, view: "layout", args: { region, limit: PATCHES_MAX } };
  return { question, read: (reply) => readPatches(reply, spec, plane) };
}

function readPatches(reply, spec, plane) {
  const dim = dimOf(spec);
  const { level, lo, hi, rank } = reply.result.value;
  // A cut list ends partway through a level. Drawing that part would suggest that only it is refined.
  const { total } = reply.result;
  const listed = (level.data.length < total && level.data.indexOf(level.data.at(-1))) || level.data.length;
  const list = [];
  for (let i = 0; i < listed; i++) {
    const corner = (table) =>
      spec.cells.map((_, axis) => placeOf(spec, Number(level.data[i]), axis, Number(table.data[i * dim + axis])));
    const [low, high] = [corner(lo), corner(hi)];
    if (dim === 3 && !(low[plane.through] <= plane.offset && plane.offset < high[plane.through])) continue;
    list.push({ box: plane.flatBox([...low, ...high]), level: Number(level.data[i]), rank: Number(rank.data[i]) });
  }
  return { reply, list, listed, total };
}

function pointsLayer(spec, field, { plane, box }, limit) {
  // Boxes leave out their upper edges, where a point may lie.
  const dim = dimOf(spec);
  const region = plane.box(spec, box).map((edge, i, all) => (i < dim ? edge : edge + 1e-6 * (edge - all[i - dim])));
  const question = {
    object: spec.name,
    view: field ? "values" : "layout",
    args: { region, limit, ...(field && { field }) },
  };
  return { question, read: (reply) => readPoints(reply, spec, field, plane) };
}

function readPoints(reply, spec, field, plane) {
  const dim = dimOf(spec);
  const { value, total, ids = value.id, positions = value.position } = reply.result;
  const list = Array.from(ids.data, (id, i) => ({ id, at: plane.flatPoint(positions.data.subarray(i * dim)) }));
  const columns = field ? (value.shape[1] ?? 1) : 0;
  return { reply, spec, field, list, listed: list.length, total, columns, values: field ? magnitudes(value) : null };
}

/** One number for each row: itself, or its length if it has several columns. */
export function magnitudes({ data, shape: [rows, columns = 1] }) {
  if (columns === 1) return data;
  const numbers = Float64Array.from(data, Number);
  return Float64Array.from({ length: rows }, (_, i) => Math.hypot(...numbers.subarray(i * columns, (i + 1) * columns)));
}

export const magnitudeName = (field, columns) => (columns > 1 ? `|${field}|` : field);

export const holds = ([u0, v0, u1, v1], [u, v]) => u0 <= u && u < u1 && v0 <= v && v < v1;

/**
 * The window's sample at a flat point, or null outside it. Its `value` is null if it is missing. A sample may be many
 * cells wide, so its `place` is in the finest cell that was read: the point itself, or else that cell's centre.
 */
export function sampleAt({ spec, plane, isStored, window: { value, mask, unreachable, extent, reply } }, at) {
  if (!holds(extent, at)) return null;
  const [domain, cells] = [plane.flatBox(spec.domain), finestCell(spec, plane)];
  const [across, up] = value.shape.toReversed().map((samples, i) => {
    const step = (extent[i + 2] - extent[i]) / samples;
    const index = Math.min(samples - 1, Math.floor((at[i] - extent[i]) / step));
    if (!cells[i] && isStored) return { index, place: Number((extent[i] + (index + 0.5) * step).toPrecision(12)) };
    if (!cells[i]) {
      const even = Number(step.toPrecision(2));
      return { index, place: Number(((Math.round(extent[i] / even + 0.5) + index) * even).toPrecision(14)) };
    }
    const centre = domain[i] + (Math.floor((extent[i] + (index + 0.5) * step - domain[i]) / cells[i]) + 0.5) * cells[i];
    const isInside = Math.abs(at[i] - centre) < 0.49 * cells[i];
    return { index, place: isInside ? at[i] : Number(centre.toPrecision(digitsFor(centre, cells[i]))) };
  });
  const i = up.index * value.shape[1] + across.index;
  const isLost = Boolean(unreachable ? unreachable[i] : reply.missing.length);
  const isToCome = Boolean(mask?.[i] && !reply.result.mask?.data[i]); // in a track of first times
  return { place: [across.place, up.place], value: mask?.[i] ? null : value.data[i], isLost, isToCome };
}
