// The words under the map: which step it shows, what its colours mean, and what is under the pointer.

import { DRY, GROUND, NOT_FINITE, ofLevel, ofRank } from "./colours.js";
import { make } from "./dom.js";
import { count, moment, quantity, withUnit } from "./format.js";
import { distance } from "./gestures.js";
import { dimOf } from "./plane.js";
import { holds, magnitudeName, sampleAt } from "./scene.js";

const NEAR_PIXELS = 9;
const SWATCHES_MAX = 12;

export function title({ field, main }) {
  return withUnit(magnitudeName(field, main.columns), main.reply.result.unit);
}

export function shown({ spec, plane, window, main, patches, pointSets, notes: more = [] }) {
  const notes = [moment(main.reply, spec), ...more];
  if (window && dimOf(spec) === 3) notes.push(`${plane.axis} = ${quantity(plane.offset, spec.unit, 5)}`);
  if (main.reply.isOld) notes.push("the last that was kept before the run stopped");
  for (const layer of [patches, ...pointSets].filter(Boolean)) {
    const name = layer.spec?.name ?? "patches";
    if (layer.listed < layer.total) notes.push(`${name}: ${layer.listed} of ${layer.total} drawn`);
  }
  return notes.join(" · ");
}

export function keyElement({ text, colour }) {
  const square = make("i", { hidden: !colour });
  square.style.background = colour;
  return make("span", {}, square, text);
}

/** Its items are {text, colour?}. */
export function key({ main, patches, isOfFirstTimes }, outlines, scale) {
  const swatch = (colour, text) => ({ text, colour });
  const items = isOfFirstTimes ? [swatch(`rgb(${GROUND})`, "not yet")] : [];
  if (scale?.shades[0] === DRY) {
    const limit = quantity(scale.low + (scale.high - scale.low) / 256, main.reply.result.unit, 2);
    items.push(swatch(`rgb(${DRY})`, `under ${limit}`));
  }
  if (main.values?.some((value, i) => !Number.isFinite(Number(value)) && !main.mask?.[i])) {
    items.push(swatch(`rgb(${NOT_FINITE})`, "NaN or infinite"));
  }
  const [name, colourOf] = outlines === "rank" ? ["rank", ofRank] : ["level", ofLevel];
  const keys = [...new Set(patches?.list.map((patch) => patch[name]))].sort((a, b) => a - b);
  if (keys.length > SWATCHES_MAX) items.push({ text: count(keys.length, name) });
  else if (keys.length)
    items.push({ text: `patch ${name}` }, ...keys.map((each) => swatch(colourOf(each), String(each))));
  return items;
}

export function nearestPoint(scene, camera, pixel) {
  let nearest = null;
  for (const set of scene.pointSets) {
    set.list.forEach((point, i) => {
      const away = distance(camera.toScreen(point.at), pixel);
      if (away < (nearest?.away ?? NEAR_PIXELS)) nearest = { ...point, set, away, value: set.values?.[i] };
    });
  }
  return nearest;
}

export function readout(scene, camera, pixel, pointer) {
  const point = nearestPoint(scene, camera, pixel);
  if (!holds(camera.visible, pointer) && !point) return "";
  const sample = [scene.window, scene.backdrop]
    .map((window) => window && sampleAt({ ...scene, window }, pointer))
    .find(Boolean);
  const at = sample?.place ?? pointer;
  const unit = scene.main.reply.result.unit;
  const parts = [scene.plane.names.map((name, i) => `${name} ${quantity(at[i], scene.spec.unit, 15)}`).join(", ")];
  if (point) parts.push(point.set.spec.ids ? `${point.set.spec.name} ${point.id}` : point.set.spec.name);
  const patch = scene.patches?.list.findLast(({ box }) => holds(box, at));
  const mayBeCovered = scene.spec.nested && scene.patches?.listed < scene.patches?.total;
  if (patch && !mayBeCovered) parts.push(`patch level ${patch.level}, rank ${patch.rank}`);
  const value = scene.window ? sample?.value : point?.value;
  const lacking = `no ${scene.isStored ? "sample" : patch ? "value" : scene.spec.traits.item} here`;
  if (value === null) parts.push(sample.isLost ? "missing" : sample.isToCome ? "not yet" : lacking);
  else if (value !== undefined && scene.tolerance)
    parts.push(`${scene.field} ≈ ${quantity(value, unit, 5)} ± ${quantity(scene.tolerance, unit, 2)}`);
  else if (value !== undefined)
    parts.push(
      `${magnitudeName(scene.field, scene.main.columns)}${/[<>=]/.test(scene.field) ? ":" : " ="} ${quantity(value, unit, 5)}`,
    );
  return parts.join(" · ");
}
