// A small chart of values against steps or distance.

import { ALARM, INK, MARK, QUIET, RULE } from "./colours.js";
import { surface } from "./dom.js";
import { limits, number, quantity, ticks } from "./format.js";

/**
 * `series` is {pairs, across, unit, colour, gaps, mark, events}, where `across` is {name, unit, whole}. A value that isn't finite breaks
 * the line, and so does a gap between whole numbers. `gaps` are stretches to shade, and `mark` a place for a rule.
 * `events` are {place, text, isPointed}, and each gets a flag on the axis.
 * Returns the pair under the pointer, which is a pixel's x or null.
 */
export function paintChart(canvas, { pairs, across, unit, colour, gaps = [], mark, events = [] }, pointer = null) {
  const { pen, width, height } = surface(canvas);
  if (!pairs.length) return null;
  const [left, right, top, bottom] = [48, width - 14, unit ? 20 : 8, height - 30];
  const first = pairs[0][0];
  const last = pairs.at(-1)[0] > first ? pairs.at(-1)[0] : first + 1;
  const [low, high] = limits(pairs.map(([, value]) => value));
  const x = (place) => left + ((right - left) * (place - first)) / (last - first);
  const y = (value) => bottom - ((bottom - top) * (value / 2 - low / 2)) / (high / 2 - low / 2);
  const write = (text, at, textAlign, ...most) =>
    Object.assign(pen, { fillStyle: QUIET, textAlign, textBaseline: "middle" }).fillText(text, ...at, ...most);
  pen.fillStyle = `${ALARM}30`;
  for (const [from, to] of gaps) pen.fillRect(x(from), top, Math.max(1, x(to) - x(from)), bottom - top);
  if (mark >= first && mark <= last) Object.assign(pen, { fillStyle: INK }).fillRect(x(mark), top, 1.5, bottom - top);
  for (const [value, text] of ticks(low, high, Math.min(10, (bottom - top) / 18))) {
    Object.assign(pen, { fillStyle: RULE }).fillRect(left, Math.round(y(value)), right - left, 1);
    write(text, [left - 5, y(value)], "right", left - 5);
  }
  for (const [place, text] of ticks(first, last, Math.min(12, (right - left) / 40), across.whole ? 1 : 0))
    write(text, [Math.min(x(place), width - pen.measureText(text).width / 2), bottom + 10], "center");
  write(across.unit ? `${across.name} (${across.unit})` : across.name, [(left + right) / 2, bottom + 23], "center");
  const flags = events.filter(({ place }) => place >= first && place <= last);
  const named = flags.find((it) => it.isPointed || (pointer !== null && Math.abs(x(it.place) - pointer) < 4));
  pen.fillStyle = MARK;
  for (const { place } of flags) pen.fill(new Path2D(`M${x(place)} ${bottom - 7}l4 8h-8z`));
  if (named) pen.fillRect(x(named.place), top, 1, bottom - top);
  const picked = pointer === null ? null : (pairs.findLast(([place]) => x(place) <= pointer) ?? pairs[0]);
  if (named) write(`${named.text}, step ${named.step}`, [0, 6], "left", width);
  else if (picked) {
    const place = `${across.name} ${across.whole ? picked[0] : number(picked[0])}`;
    const isInGap = gaps.some(([from]) => from === picked[0]);
    write(isInGap ? "not recorded" : `${place}: ${quantity(picked[1], unit, 5)}`, [0, 6], "left", width);
    pen.fillRect(x(picked[0]), top, 1, bottom - top);
  } else write(unit ?? "", [Math.max(0, left - 5 - pen.measureText(unit).width), 6], "left");
  Object.assign(pen, { strokeStyle: colour, fillStyle: colour, lineWidth: 1.5, lineJoin: "round" });
  paintLine(pen, pairs, across.whole, ([place, value]) => [x(place), y(Number(value))]);
  return picked;
}

/** A long series has hundreds of samples to a pixel, so those that fall on what is already drawn are passed over. */
function paintLine(pen, pairs, whole, toPixel) {
  const isFinite = (pair) => pair !== undefined && Number.isFinite(Number(pair[1]));
  const joins = (a, b) => isFinite(a) && isFinite(b) && (!whole || a[0] + 1 === b[0]);
  let drawn = null; // The part of one column of pixels that the line has covered.
  pen.beginPath();
  pairs.forEach((pair, i) => {
    const [x, y] = toPixel(pair);
    const column = Math.floor(x);
    const goesOn = joins(pair, pairs[i + 1]);
    if (!joins(pairs[i - 1], pair)) {
      drawn = null;
      return goesOn ? pen.moveTo(x, y) : pen.fillRect(x - 1.25, y - 1.25, 2.5, 2.5);
    }
    if (drawn?.column !== column) drawn = { column, top: y, bottom: y };
    else if (y < drawn.top) drawn.top = y;
    else if (y > drawn.bottom) drawn.bottom = y;
    else if (goesOn && Math.floor(toPixel(pairs[i + 1])[0]) === column) return;
    pen.lineTo(x, y);
  });
  pen.stroke();
}
