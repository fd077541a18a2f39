// Numbers, ticks and values as people read them.

export const EVERY_DIGIT = 17;

export function number(value, digits = 4) {
  if (digits === EVERY_DIGIT) return Math.abs(value) < 1e15 ? String(value) : value.toExponential();
  if (typeof value === "bigint" || (Number.isSafeInteger(value) && Math.abs(value) < 1e9)) return String(value);
  const x = Number(value);
  if (!Number.isFinite(x) || x === 0) return String(x);
  if (Math.abs(x) >= 10 ** Math.max(7, digits) || Math.abs(x) < 1e-3)
    return x.toExponential(digits - 1).replace(/\.?0+e/, "e");
  return String(Number(x.toPrecision(Math.max(digits, Math.floor(Math.log10(Math.abs(x))) + 1))));
}

export const quantity = (value, unit, digits) => `${number(value, digits)} ${unit ?? ""}`.trim();
export const withUnit = (name, unit) => (unit ? `${name} (${unit})` : name);
export const moment = ({ step, time }, spec) => `Step ${step}, time ${quantity(time, spec.time_unit, 6)}`;
export const percent = (share) => `${(100 * share).toFixed(1)}%`;
export const count = (n, noun, plural = `${noun}s`) => `${n.toLocaleString("en")} ${n === 1 ? noun : plural}`;
export const clip = (text, most) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);

/** Those of these texts that aren't blank, each with a full stop. */
export function sentences(...texts) {
  const given = texts.filter(Boolean).map((text) => text.trim().replace(/\.?$/, "."));
  return given.join(" ");
}

/** The digits that tell apart numbers as large as `size` that are `step` apart. */
export const digitsFor = (size, step) => Math.min(15, Math.max(1, Math.ceil(Math.log10(Math.abs(size) / step)) + 1));

export function roundStep(rough) {
  const power = 10 ** Math.floor(Math.log10(rough));
  return power * ([1, 2, 5].find((factor) => factor * power >= rough) ?? 10);
}

/** At most about `most` round values, each with its label. */
export function ticks(low, high, most, stepMin = 0) {
  const step = Math.max(stepMin, roundStep((high - low) / Math.max(1, most)));
  const first = Math.ceil(low / step - 1e-9);
  const length = Math.floor(high / step + 1e-9) - first + 1;
  const digits = digitsFor(Math.max(-low, high), step);
  const values = Array.from({ length: length <= 100 ? length : 0 }, (_, i) => (first + i) * step);
  return values.map((value) => [value, number(value, digits)]);
}

/** Round limits around the finite values, so that a scale doesn't twitch at every step. */
export function limits(values, mask = null) {
  const [low, high] = extremes(values, mask);
  if (low > high) return [0, 1];
  if (high - low <= 1e-13 * Math.abs(high)) return [low - (Math.abs(low) / 10 || 1), high + (Math.abs(low) / 10 || 1)];
  const step = roundStep(high / 12 - low / 12);
  const rounded = [Math.floor(low / step) * step, Math.ceil(high / step) * step];
  return rounded.every(Number.isFinite) ? rounded : [low, high];
}

/** [0, 1, 2, 7] as "ranks 0–2, 7". */
export function rankList(numbers) {
  const runs = [];
  for (const n of numbers) {
    if (runs.at(-1)?.[1] === n - 1) runs.at(-1)[1] = n;
    else runs.push([n, n]);
  }
  const listed = runs.map(([first, last]) => (first === last ? first : `${first}–${last}`)).join(", ");
  return `${numbers.length === 1 ? "rank" : "ranks"} ${clip(listed, 60) || "unknown"}`;
}

/** Any argument or result, in short. */
export function brief(value, digits = 6) {
  if (typeof value === "number") return number(value, digits);
  if (value === null) return "none";
  if (typeof value !== "object") return clip(String(value), 200);
  if (ArrayBuffer.isView(value.data)) {
    return value.shape.length === 1 && value.data.length <= 8
      ? brief([...value.data], digits)
      : `${value.shape.join("×")} values`;
  }
  if (Array.isArray(value))
    return value.length > 8 ? `${value.length} values` : `[${value.map((it) => brief(it, digits)).join(", ")}]`;
  if (value.$floats) return brief(value.$floats, digits);
  if (value.coordinates) return shapeWords(value);
  if (Array.isArray(value.features)) return count(value.features.length, "feature");
  return Object.entries(value)
    .map(([name, item]) => `${name}: ${brief(item, digits)}`)
    .join(", ");
}

function shapeWords({ type, coordinates }) {
  const shape = /LineString$/.test(type) ? "line" : "polygon";
  const pointsIn = (list) => (!Array.isArray(list) ? [] : Array.isArray(list[0]) ? list.flatMap(pointsIn) : [list]);
  const points = pointsIn(coordinates);
  const along = (axis) => points.map((point) => point[axis]);
  const [x, y] = [0, 1].map((axis) => extremes(along(axis)).map((edge) => number(edge, 7)));
  return points.length ? `${shape} within x ${x.join(" to ")}, y ${y.join(" to ")}` : shape;
}

/** Which nodes or steps a partial reply lacks, or "" if it is whole. */
export function shortfall(missing) {
  const named = missing
    .slice(0, 3)
    .map(({ node, ranks, reason }) =>
      node || ranks.length ? `${node ?? "unknown node"} (${rankList(ranks)}): ${reason}` : reason,
    );
  if (missing.length > 3) named.push(`${missing.length - 3} more`);
  return named.length ? `Missing ${named.join("; ")}` : "";
}

/** The least and the greatest of the finite values that are not masked. */
export function extremes(values, mask) {
  let [low, high] = [Infinity, -Infinity];
  for (let i = 0; i < values.length; i++) {
    const value = Number(values[i]);
    if (!Number.isFinite(value) || mask?.[i]) continue;
    if (value < low) low = value;
    if (value > high) high = value;
  }
  return [low, high];
}
