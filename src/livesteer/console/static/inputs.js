// One input for each type of declared parameter. `read()` gives its value in wire form, or undefined if it is blank.

import { make } from "./dom.js";
import { brief, number } from "./format.js";
import { corners } from "./gestures.js";
import { dimOf } from "./plane.js";
import { encode, parse } from "./wire.js";

const ARRAY_HINTS = {
  point: "x, y",
  array: "1, 2, 3 or [[1, 2], [3, 4]]",
  shape: "rows, columns",
  region: "whole domain",
};

/** `context` is {spec, map, keeps, writes}. With `keeps`, a blank leaves a value as it is, so inputs start blank. */
export function inputFor(name, param, context) {
  const { spec, keeps, writes } = context;
  if (param.type === "field") {
    const names = Object.keys(spec.fields).filter(
      (key) => !writes || (spec.fields[key].writable && !spec.fields[key].derive),
    );
    return choice(param, names, keeps);
  }
  if (param.type === "bool") return choice(param, [false, true], keeps);
  if (param.choices.length) return choice(param, param.choices, keeps);
  const control = make("input", { required: param.required, autocomplete: "off", spellcheck: false });
  if (param.default !== null && !keeps)
    control.value = typeof param.default === "object" ? encode(param.default) : param.default;
  // Text that has been cleared is sent empty, since leaving it out would bring its default back.
  if (param.type === "str") return { control, read: () => control.value || (param.default && !keeps ? "" : undefined) };
  if (param.type === "float" || param.type === "int") return numeric(control, param);
  control.placeholder = param.type === "region" && param.nullable ? "" : ARRAY_HINTS[param.type];
  if (param.type === "point" && dimOf(spec) === 3) control.placeholder += ", z";
  const read = () => structured(name, control.value.trim(), param.type === "region" ? spec.regions : {});
  return param.type === "region" || param.type === "point"
    ? drawable(control, read, param, context)
    : { control, read };
}

function choice(param, values, keeps) {
  const offered = keeps || (!param.required && param.default === null) ? [undefined, ...values] : values;
  const control = make("select", {}, ...offered.map((value) => new Option(value ?? "", value ?? "")));
  control.selectedIndex = keeps ? 0 : Math.max(0, offered.indexOf(param.default));
  return { control, read: () => offered[control.selectedIndex] };
}

function numeric(control, { type, low, high, required }) {
  Object.assign(control, { type: "number", step: type === "int" ? 1 : "any", min: low ?? "", max: high ?? "" });
  control.placeholder =
    low !== null && high !== null ? `${number(low)} to ${number(high)}` : required ? "" : "optional";
  const read = () => (type === "int" && /^-?\d+$/.test(control.value) ? BigInt(control.value) : control.valueAsNumber);
  return { control, read: () => (control.value === "" ? undefined : read()) };
}

function structured(name, text, regions) {
  if (!text) return undefined;
  if (Object.hasOwn(regions, text)) return text;
  try {
    return parse(/^[[{]/.test(text) ? text : `[${text}]`);
  } catch {
    const numbers = text.split(",").map((part) => Number(part.trim() || NaN)); // such as .5 and +3, which JSON lacks
    if (numbers.every((each) => Math.abs(each) <= Number.MAX_SAFE_INTEGER)) return numbers;
    const names = Object.keys(regions).length ? `, or one of ${Object.keys(regions).join(", ")}` : "";
    throw new Error(`${name} must be numbers with commas between, or JSON${names}; not ${brief(text)}`);
  }
}

/** A text input that buttons fill in from a drawing. What the text says is always what the map outlines. */
function drawable(control, read, param, { spec, map }) {
  const toText = {
    point: ([point]) => map.plane.point(spec, point).join(", "),
    box: (points) => map.plane.box(spec, points.flat()).join(", "),
    polygon: (points) => encode({ type: "Polygon", coordinates: [[...points, points[0]]] }),
  };
  const button = (kind) => {
    const onclick = async (event) => {
      const drawn = map.spec && (map.plane.axis === "z" || (kind !== "polygon" && dimOf(spec) === 3));
      control.setCustomValidity(drawn ? "" : `To draw this ${kind}, show a map of x and y.`);
      if (!drawn) return (control.reportValidity(), control.setCustomValidity(""));
      event.target.ariaPressed = true;
      const points = await map.gestures.draw(kind);
      event.target.ariaPressed = false;
      if (points) control.value = toText[kind](points);
      map.redraw();
    };
    const text = { point: "Pick", box: "Box", polygon: "Polygon" }[kind];
    return make("button", { type: "button", title: `Draw a ${kind} on the map`, onclick }, text);
  };
  control.oninput = () => map.redraw();
  const shapes = (plane) => {
    try {
      const value = read();
      return outline(typeof value === "string" ? spec.regions[value] : value, param.type, plane);
    } catch {
      return []; // It is still being typed.
    }
  };
  if (param.type === "point") return { control, read, shapes, extras: [button("point")] };
  const names = make("datalist", { id: "named-regions" }, ...Object.keys(spec.regions).map((name) => new Option(name)));
  control.setAttribute("list", names.id);
  return { control, read, shapes, extras: [button("box"), button("polygon"), names] };
}

function outline(value, type, plane) {
  if (!value) return [];
  if (Array.isArray(value)) {
    if (type === "point") return [{ points: [plane.flatPoint(value)] }];
    return [4, 6].includes(value.length) ? [{ points: corners(plane.flatBox(value)), closed: true }] : [];
  }
  if (plane.axis !== "z") return [];
  if (!value.coordinates) return (value.features ?? [value.geometry]).flatMap((part) => outline(part, type, plane));
  const rings = value.type === "MultiPolygon" ? value.coordinates.flat() : value.coordinates;
  return rings.map((ring) => ({ points: ring.map((point) => plane.flatPoint(point)), closed: true }));
}
