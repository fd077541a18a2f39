// One input for each type of declared parameter.
//
// An input is {control, read, shapes?, extras?, typed?, follow?}. `read()` gives its value in wire form, or undefined if
// it is blank, and throws if it is unclear. All of an input's state is the `value` of its control, or the `text` of
// `typed`. `follow()` offers the fields that the object has now.

import { make } from "./dom.js";
import { FieldChoice } from "./expression.js";
import { brief, number } from "./format.js";
import { corners } from "./gestures.js";
import { dimOf } from "./plane.js";
import { readNumber, readStructure } from "./typed.js";
import { asFloats, encode, hadFloats } from "./wire.js";

const HINTS = {
  point: "x, y",
  array: "1, 2, 3 or [[1, 2], [3, 4]]",
  shape: "rows, columns",
  region: "whole domain",
  features: "GeoJSON",
};
const FILE_BYTES_MAX = 1 << 20;
const UNFINISHED = /^unfinished (point|box|polygon|line)$/;
const BUTTONS = { point: "Pick", box: "Box", polygon: "Polygon", line: "Line" };

/**
 * `context` is {spec, map, keeps, writes, isOwn, isWrite, takesLine}. With `keeps`, a blank leaves a value as it is, so inputs start blank.
 * With `isOwn`, the simulation's own code gets the values.
 */
export function inputFor(name, param, context) {
  const { spec, keeps, writes, isOwn } = context;
  if (param.type === "field") {
    const isOffered = (key) => !writes || (spec.fields[key].writable !== false && !spec.fields[key].derive);
    const names = () => Object.keys(spec.fields).filter(isOffered);
    return param.expression ? fieldOrExpression(param, names) : choice(name, param, names, keeps);
  }
  if (param.type === "file") {
    const control = make("input", { type: "file" });
    return { control, read: () => control.files[0], typed: { text: "" } };
  }
  if (param.type === "bool") return choice(name, param, () => [false, true], keeps);
  if (param.choices.length) return choice(name, param, () => param.choices, keeps);
  const preset = param.default !== null && !keeps;
  const hasLines = preset && param.type === "str" && /[\r\n]/.test(param.default); // an <input> would drop the breaks
  const control = make(hasLines ? "textarea" : "input", { autocomplete: "off", spellcheck: false });
  if (preset) control.value = typeof param.default === "object" ? listed(param.default) : param.default;
  // Text that has been cleared is sent empty, since leaving it out would bring its default back.
  if (param.type === "str" && name === "where") control.placeholder = "such as depth > 0.01";
  if (param.type === "str") {
    if (param.hint) control.placeholder = param.hint;
    const untouched = preset && param.default ? control.value : null; // a <textarea> turns CR LF into LF
    const read = () =>
      control.value === untouched ? param.default : control.value || (untouched === null ? undefined : "");
    return { control, read };
  }
  control.placeholder = preset ? `default ${brief(param.default)}` : hint(name, param, spec);
  const unwritable = preset && /Infinity|NaN/.test(control.value) ? control.value : null; // but as the default
  const read = () => {
    const text = control.value.trim();
    if (context.isWrite && name === "value" && text.startsWith("[")) return readStructure(name, text, true);
    const value = text === unwritable ? undefined : readText(name, param, text, spec);
    return param.type === "array" && isOwn && Array.isArray(value) && /\.|\de/i.test(text) ? asFloats(value) : value;
  };
  if (param.type === "features") return { control, read, extras: fileButton(control) };
  return param.type === "region" || param.type === "point"
    ? drawable(name, { control, read }, param, context)
    : { control, read };
}

function fieldOrExpression({ required }, names) {
  const typed = new FieldChoice(make("select"));
  const follow = () => {
    const options = [...(required ? [] : [""]), ...names()].map((name) => new Option(name, name));
    typed.offer(options, names());
  };
  follow();
  return { control: typed.select, typed, follow, read: () => typed.text || undefined, extras: [typed.typed] };
}

/** A button that fills in a control with a file's text. */
function fileButton(control) {
  const onchange = async () => {
    const [file] = chooser.files;
    if (!file) return;
    control.setCustomValidity(file.size > FILE_BYTES_MAX ? "That file is over 1 MiB. Use the Python client." : "");
    if (control.reportValidity()) control.value = await file.text();
    control.setCustomValidity((chooser.value = ""));
    control.dispatchEvent(new Event("input", { bubbles: true }));
  };
  const chooser = make("input", { type: "file", hidden: true, onchange });
  return [make("button", { type: "button", onclick: () => chooser.click() }, "File"), chooser];
}

function listed(value) {
  if (!Array.isArray(value)) return encode(value);
  const point = hadFloats(value) ? ".0" : "";
  const inner = (list) => list.map((it) => (Array.isArray(it) ? `[${inner(it)}]` : wholeWith(point, it))).join(", ");
  return value.some(Array.isArray) ? `[${inner(value)}]` : inner(value);
}

const wholeWith = (point, value) => String(value).replace(/^-?\d+$/, `$&${point}`);

function hint(name, { type, low, high, required }, spec) {
  if (type === "float" || type === "int")
    return low !== null && high !== null ? `${number(low)} to ${number(high)}` : required ? "" : "optional";
  if (type === "point" && dimOf(spec) === 3) return "x, y, z";
  if (name === "ids") return "7, 9, 12";
  if (name === "via") return "[[x, y], [x, y]], optional";
  if (type !== "region" || spec.traits.windows) return HINTS[type];
  return spec.traits.roams ? `every ${spec.traits.item}` : "";
}

function choice(name, param, values, keeps) {
  const control = make("select");
  let offered;
  const follow = () => {
    const { value, selectedIndex } = control;
    offered = keeps || (!param.required && param.default === null) ? [undefined, ...values()] : values();
    control.replaceChildren(...offered.map((each) => new Option(each ?? "", each ?? "")));
    control.selectedIndex = selectedIndex < 0 ? -1 : [...control.options].findIndex((it) => it.value === value);
  };
  follow();
  control.selectedIndex = keeps ? 0 : Math.max(0, offered.indexOf(param.default));
  const read = () => {
    if (control.selectedIndex < 0) throw new Error(`Choose the ${name}`);
    return offered[control.selectedIndex];
  };
  return { control, read, follow };
}

function readText(name, { type }, text, { regions }) {
  if (!text) return undefined;
  if (type === "float" || type === "int") return readNumber(name, text);
  if (type === "region" && Object.hasOwn(regions, text)) return text;
  if (UNFINISHED.test(text)) throw new Error(`${name} is an ${text}: finish drawing it, type another, or press Esc`);
  if (type === "region" && !/^[[{]|,/.test(text)) {
    const names = Object.keys(regions).length ? `, or one of ${Object.keys(regions).join(", ")}` : "";
    throw new Error(`${name} must be a box's numbers with commas between, or GeoJSON${names}; not ${brief(text)}`);
  }
  return readStructure(name, text, type === "array");
}

const replaced = new Map(); // what the last drawing of each sort has replaced, for inputs that a later form has made

addEventListener("keydown", ({ key }) => {
  if (key !== "Escape") return;
  for (const control of document.querySelectorAll("[data-sort]")) {
    if (!UNFINISHED.test(control.value)) continue;
    control.value = control.dataset.before ?? replaced.get(control.dataset.sort) ?? control.value;
    control.dispatchEvent(new Event("input", { bubbles: true }));
  }
});

/**
 * A button that fills in `controls` from a drawing; `toTexts` gives a text for each. Until the drawing is finished
 * they say so, and can't be sent, in this form or the next. Only Esc brings back what they held.
 */
export function drawButton(kind, controls, toTexts, { spec, map, sort = "region" }) {
  const isRegion = kind !== "point" && controls.length === 1;
  controls.forEach(({ dataset }, i) => (dataset.sort = isRegion ? sort : `${kind}/${i}`));
  const onclick = async () => {
    const [first] = controls;
    const drawn = map.spec && (map.plane.axis === "z" || (kind !== "polygon" && dimOf(spec) === 3));
    first.setCustomValidity(drawn ? "" : `To draw this ${kind}, show a map of x and y.`);
    if (!drawn) return (first.reportValidity(), first.setCustomValidity(""));
    for (const { value, dataset } of controls)
      if (!UNFINISHED.test(value)) replaced.set(dataset.sort, (dataset.before = value));
    const drawing = map.gestures.draw(kind);
    fill(controls.map(() => `unfinished ${kind}`));
    button.ariaPressed = true;
    const { points, escaped } = await drawing;
    button.ariaPressed = map.gestures.drawing === kind && !points && !escaped;
    if (points) fill(toTexts(points));
    return Boolean(points);
  };
  const fill = (texts) => {
    controls.forEach((control, i) => (control.value = texts[i]));
    for (const control of controls) control.dispatchEvent(new Event("input", { bubbles: true }));
  };
  const label = isRegion || kind === "point" ? BUTTONS[kind] : "Draw";
  const button = make("button", { type: "button", title: `Draw a ${kind} on the map`, onclick }, label);
  button.dataset.draws = kind;
  for (const control of controls)
    control.addEventListener(
      "input",
      (event) => event.isTrusted && button.ariaPressed === "true" && map.gestures.cancel(),
    );
  return button;
}

/** What the text says is always what the map outlines. */
function drawable(name, { control, read }, param, context) {
  const { spec, map } = context;
  const system = () => {
    const name = spec.crs || !spec.domain.length ? map.spec.crs || spec.crs : "";
    return name ? { crs: { type: "name", properties: { name } } } : {}; // Or it could be taken for WGS 84.
  };
  const toText = {
    point: ([point]) => map.plane.point(spec, point).join(", "),
    box: (points) => map.plane.box(spec, points.flat()).join(", "),
    polygon: (points) => encode({ type: "Polygon", coordinates: [[...points, points[0]]], ...system() }),
    line: (points) => encode({ type: "LineString", coordinates: points, ...system() }),
  };
  const button = (kind) => drawButton(kind, [control], (points) => [toText[kind](points)], context);
  const shapes = (plane) => {
    try {
      const value = read();
      return outline(typeof value === "string" ? spec.regions[value] : value, param.type, plane, map.spec.domain);
    } catch {
      return []; // It is still being typed.
    }
  };
  if (param.type === "point") return { control, read, shapes, extras: [button("point")] };
  const names = make("datalist", { id: `regions-${name}` }, ...Object.keys(spec.regions).map((it) => new Option(it)));
  control.setAttribute("list", names.id);
  const kinds = ["box", "polygon", ...(context.takesLine ? ["line"] : [])];
  return { control, read, shapes, extras: [...kinds.map(button), names] };
}

/** A flat region reaches through the whole height of the map's `domain`. */
export function outline(value, type, plane, domain) {
  if (!value) return [];
  const closed = (box) => ({ points: corners(box), closed: true });
  if (Array.isArray(value)) {
    if (type === "point") return [{ points: [plane.flatPoint(value)] }];
    const box = value.length === 4 ? [...value.slice(0, 2), domain[2], ...value.slice(2), domain[5]] : value;
    return box.length === 6 ? [closed(plane.flatBox(box))] : [];
  }
  const parts = value.coordinates ? null : (value.features ?? value.geometries ?? [value.geometry]);
  if (parts) return parts.flatMap((part) => outline(part, type, plane, domain));
  const lines = { LineString: [value.coordinates], MultiLineString: value.coordinates }[value.type];
  if (lines) return plane.axis === "z" ? lines.map((line) => ({ points: line.map((at) => plane.flatPoint(at)) })) : [];
  const polygons = value.type === "MultiPolygon" ? value.coordinates : [value.coordinates];
  if (plane.axis === "z")
    return polygons.flat().map((ring) => ({ points: ring.map((point) => plane.flatPoint(point)), closed: true }));
  return polygons.flatMap((rings) => spans(rings, plane)).map(([from, to]) => closed([from, domain[2], to, domain[5]]));
}

/** The stretches of an upright plane that lie inside a polygon. */
function spans(rings, { across, through, offset }) {
  const edges = rings.flatMap((ring) => ring.map((point, i) => [point, ring.at(i - 1)]));
  const crossings = edges
    .filter(([a, b]) => a[through] <= offset !== b[through] <= offset)
    .map(([a, b]) => a[across] + ((b[across] - a[across]) * (offset - a[through])) / (b[through] - a[through]))
    .sort((a, b) => a - b);
  return crossings.flatMap((from, i) => (i % 2 ? [] : [[from, crossings[i + 1]]]));
}
