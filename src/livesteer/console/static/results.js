// A view's result as facts and as a table, by its shape, so that a simulation's own views are read like built-in ones.
//
// A table is {headings, length, row(i)}, and a missing value in it is null.

import { withUnit } from "./format.js";
import { Plane, dimOf } from "./plane.js";
import { namesOf } from "./wire.js";

const PLACES = ["position", "positions", "nonfinite_position", "start", "end", "via", "extent", "offset", "length"];
const SINGULAR = { ids: "id", positions: "position", steps: "step" };
const UNSHOWN = ["unit", "units", "mask", "unreachable"];

/** The names of a table's rows, which come as a list. */
class Names {
  constructor(data) {
    Object.assign(this, { data, shape: [data.length] });
  }
}

const isArray = (value) => ArrayBuffer.isView(value?.data) || value instanceof Names;
const isRecord = (value) => Boolean(value) && typeof value === "object" && !isArray(value) && !Array.isArray(value);

export const isWindow = ({ value, extent }) => isArray(value) && value.shape.length === 2 && extent?.length === 4;
export const isLine = ({ value, start, end }) =>
  isArray(value) && value.shape.length === 1 && [start, end].every(Array.isArray);

/** Whether a view is one of Livesteer's, whose results have known meanings. */
export const isBuiltinView = (spec, view) => spec.views[view].path.startsWith("livesteer.views.");

/** The arguments that make a flux a flood's discharge. */
export const DISCHARGE = { x: "depth * u", y: "depth * v" };

/** The corners of a line, from its arguments or its result. */
export const pathOf = ({ start, via, end }) => [start, ...pointsOf(via, start.length), end];

/** The names of points that are given as a mapping, in the order of their values, or else none. */
export const pointNamesOf = (given) => (isRecord(given) ? namesOf(given) : []);

/** They may be given as a list, by name, or as one list of all their numbers. A point of a 1-D mesh is one number. */
export function pointsOf(given, dim) {
  const numbersIn = (part) => Array.from(isArray(part) ? part.data : [part].flat(), Number);
  const filled = (numbers) => Array.from({ length: dim }, (_, axis) => numbers[axis] ?? 0);
  if (isRecord(given)) return namesOf(given).map((name) => filled(numbersIn(given[name])));
  if (typeof given?.[0] === "object") return given.map((point) => filled(numbersIn(point)));
  const [numbers, width] = [numbersIn(given ?? []), given?.shape?.[1] ?? dim];
  const length = Math.ceil(numbers.length / width);
  return Array.from({ length }, (_, i) => filled(numbers.slice(i * width, (i + 1) * width)));
}

/** The point that is this far along a path. */
export function along(path, distance) {
  for (let i = 1; i < path.length; i++) {
    const [from, to] = [path[i - 1], path[i]];
    const leg = lengthOf([from, to]);
    if (distance < leg) return from.map((value, axis) => value + ((to[axis] - value) * distance) / leg);
    distance -= leg;
  }
  return path.at(-1);
}

/** An arrow from the middle of a flat path's first leg, towards the side to which a flux is positive. */
export function arrowAcross([[x0, y0], [x1, y1]]) {
  const at = (ahead, right) => [x0 + ahead * (x1 - x0) + right * (y1 - y0), y0 + ahead * (y1 - y0) - right * (x1 - x0)];
  return [at(0.5, 0), at(0.5, 0.16), at(0.46, 0.1), at(0.5, 0.16), at(0.54, 0.1)];
}

export const lengthOf = (path) =>
  path.slice(1).reduce((sum, to, i) => sum + Math.hypot(...to.map((value, axis) => value - path[i][axis])), 0);

/** A line's [distance, value] pairs, with NaN where it is missing. */
export function profileOf(result) {
  const [{ data }, length] = [result.value, lengthOf(pathOf(result))];
  const step = length / Math.max(1, data.length - 1);
  return Array.from(data, (value, i) => [i * step, result.mask?.data[i] ? NaN : Number(value)]);
}

/** Whether a name is a field's or a parameter's, and so means nothing to the console. */
const isDeclared = (name, { units }) => Object.hasOwn(units ?? {}, name);

function unitOf(name, { spec, view, args, result }) {
  if (isDeclared(name, result)) return result.units[name];
  if (name === "value" || (name === "forward" && view === "flux")) return result.unit;
  if (view && !isBuiltinView(spec, view)) return ["position", "positions"].includes(name) ? spec.unit : "";
  if (PLACES.includes(name)) return spec.unit;
  if (name === "area") return spec.unit && spec.unit + (dimOf(spec) === 3 ? "³" : "²");
  return name === "plain" ? spec.fields[args.field]?.unit : "";
}

/** The results, with those inside a `value` that is a record brought up beside the others. */
function entriesOf({ value, ...others }) {
  if (Array.isArray(value?.name) && isArray(value.value) && value.value.shape[0] === value.name.length)
    value = { ...value, name: new Names(value.name.map(String)) };
  const rest = Object.entries(others).filter(([name]) => !UNSHOWN.includes(name));
  return [...(isRecord(value) && !value.coordinates ? Object.entries(value) : [["value", value]]), ...rest];
}

const isVia = (name, result) => name === "via" && isLine(result);

const isProbe = ({ spec, view }) => view === "probe" && isBuiltinView(spec, view);

/** The columns that say which of a probe's points each row is of. */
function probedColumns({ spec, args, result: { names } }) {
  const dim = dimOf(spec);
  const places = names ? names.flatMap((name) => pointsOf(args.at[name], dim)) : pointsOf(args.at, dim);
  const axes = [..."xyz".slice(0, spec.is_row ? 1 : dim)];
  return [
    ...(names ? [{ heading: "name", at: (i) => names[i] }] : []),
    ...axes.map((axis, k) => ({ heading: withUnit(axis, spec.unit), at: (i) => places[i][k] })),
  ];
}

/** The arrays that are as long as the first. Those among parameters are values of their own. */
function columnsOf({ spec, result }) {
  const arrays = entriesOf(result).filter(([name, value]) => isArray(value) && !isVia(name, result));
  return !spec.traits.spatial ? [] : arrays.filter(([, { shape }]) => shape[0] === arrays[0][1].shape[0]);
}

/** [name, value, unit] for all that isn't in the table. `answer` is {spec, view, args, result}. */
export function factsOf(answer) {
  const tabled = [...columnsOf(answer).map(([name]) => name), ...(isProbe(answer) ? ["names"] : [])];
  const { result } = answer;
  const isIdle = (name, value) => name.startsWith("nonfinite") && !value && !isDeclared(name, result);
  return entriesOf(result)
    .filter(([name, value]) => !tabled.includes(name) && !isIdle(name, value))
    .map(([name, value]) => [name, isVia(name, result) ? pathOf(result).slice(1, -1) : value])
    .map(([name, value]) => [name, value, unitOf(name, answer) ?? ""]);
}

/** Null if the result has no arrays. */
export function tableOf(answer) {
  const { spec, args, result } = answer;
  const valueHeading = withUnit(args.field ?? "value", result.unit);
  const sample = (i) => (result.mask?.data[i] ? null : result.value.data[i]);
  const axes = (names) => [...names].map((name) => withUnit(name, spec.unit));
  if (isWindow(result)) {
    const [[rows, columns], [u0, v0, u1, v1]] = [result.value.shape, result.extent];
    const plane = new Plane(args.axis);
    const cut = dimOf(spec) === 3 && typeof result.offset === "number" ? [result.offset] : [];
    const names = [...plane.names, ...cut.map(() => "xyz"[plane.through])];
    const row = (i) => [
      u0 + ((i % columns) + 0.5) * ((u1 - u0) / columns),
      v0 + (Math.floor(i / columns) + 0.5) * ((v1 - v0) / rows),
      ...cut,
      sample(i),
    ];
    return { headings: [...axes(names), valueHeading], length: rows * columns, row };
  }
  if (isLine(result)) {
    const [pairs, path] = [profileOf(result), pathOf(result)];
    const headings = [...axes(["distance", ..."xyz".slice(0, path[0].length)]), valueHeading];
    return { headings, length: pairs.length, row: (i) => [pairs[i][0], ...along(path, pairs[i][0]), sample(i)] };
  }
  return listed(answer, valueHeading);
}

function listed(answer, valueHeading) {
  const rank = ([name]) => (["id", "ids", "name", "steps"].includes(name) ? 0 : name.startsWith("position") ? 1 : 2);
  const arrays = columnsOf(answer).sort((a, b) => rank(a) - rank(b));
  const columns = arrays.flatMap(([name, { data, shape }]) => {
    const width = shape.slice(1).reduce((product, size) => product * size, 1);
    const [shown, unit] = [SINGULAR[name] ?? name, unitOf(name, answer)];
    const heading = (k) => {
      if (isDeclared(name, answer.result)) return withUnit(shape.length === 1 ? name : `${name} ${k}`, unit);
      if (shown === "position") return withUnit("xyz"[k] ?? `position ${k}`, unit);
      const part = shape.length === 1 ? "" : ` ${["lo", "hi"].includes(name) ? "xyz"[k] : k}`;
      return name === "value" ? valueHeading + part : withUnit(shown + part, unit);
    };
    const cell = (at) => (name === "value" && answer.result.mask?.data?.[at] ? null : data[at]);
    return Array.from({ length: width }, (_, k) => ({ heading: heading(k), at: (i) => cell(i * width + k) }));
  });
  if (!arrays.length) return null;
  if (isProbe(answer)) columns.unshift(...probedColumns(answer));
  const row = (i) => columns.map(({ at }) => at(i));
  return { headings: columns.map(({ heading }) => heading), length: arrays[0][1].shape[0], row };
}
