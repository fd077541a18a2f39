// Contour lines of the window that the map shows. They join the centres of samples, and stop at those that are missing.

import { quantity, ticks } from "./format.js";

export const LEVELS_MAX = 64;
const SHALLOW_M = [0.05, 0.2, 0.5];

/** Round values within the colour scale. A flood is far shallower than the sea beside it, so a depth has more. */
export function suggestedLevels({ low, high }, field) {
  const round = ticks(low, high, 5).filter(([value]) => low < value && value < high);
  const shallow = field === "depth" ? SHALLOW_M.filter((it) => low < it && it < (round[0]?.[0] ?? high)) : [];
  return [...shallow, ...round.map(([, text]) => text)].join(", ");
}

/** For each level that the values pass, {text, segments}. A segment is two flat points. */
export function trace({ value: { shape }, reply, values, mask, extent: [u0, v0, u1, v1] }, levels) {
  const [rows, columns] = shape;
  const samples = Float64Array.from(values, (it, i) => (mask?.[i] ? NaN : Number(it)));
  const place = (i) => [
    u0 + (((i % columns) + 0.5) * (u1 - u0)) / columns,
    v0 + ((Math.floor(i / columns) + 0.5) * (v1 - v0)) / rows,
  ];
  const lines = levels.map((level) => ({ level, text: quantity(level, reply.result.unit, 6), segments: [] }));
  for (let i = 0; i < (rows - 1) * columns; i++) {
    if (i % columns === columns - 1) continue;
    const [a, b, c, d] = [samples[i], samples[i + 1], samples[i + 1 + columns], samples[i + columns]];
    const [least, most] = [Math.min(a, b, c, d), Math.max(a, b, c, d)];
    if (least === most || !Number.isFinite(most - least)) continue;
    for (const { level, segments } of lines) {
      if (level < least || level >= most) continue;
      const cuts = [i, i + 1, i + 1 + columns, i + columns].flatMap((from, k, corners) => {
        const to = corners[(k + 1) % 4];
        if (samples[from] > level === samples[to] > level) return [];
        const [share, end] = [(level - samples[from]) / (samples[to] - samples[from]), place(to)];
        return [place(from).map((start, axis) => start + share * (end[axis] - start))];
      });
      // In a saddle, the mean says which two corners are joined.
      if (cuts.length === 4 && (a + b + c + d) / 4 > level !== a > level) cuts.push(cuts.shift());
      for (let k = 0; k < cuts.length; k += 2) segments.push(cuts.slice(k, k + 2));
    }
  }
  return lines.filter(({ segments }) => segments.length);
}
