// The inputs for one command or view, made from its parameters.

import { make, say } from "./dom.js";
import { brief } from "./format.js";
import { drawButton, inputFor } from "./inputs.js";
import { dimOf, hasLines } from "./plane.js";
import { isBuiltinView, pathOf } from "./results.js";
import { encode } from "./wire.js";

const BUILTIN_WINDOW = "livesteer.views.window:Window";
const FOR_GATHERS = ["values", "patches", "known", "at", "extent", "resample"]; // A write's `value` takes an array too.
const PATH = ["start", "via", "end"];

export const viewKey = (object, view, name) => JSON.stringify([object, view, name]);

/**
 * Inputs with the same key hold the same text, in whichever form they are. Those that say where a request goes are
 * shared by all forms, and a view's others by the forms that ask it, record it and set an alarm on it.
 */
function keyOf(name, params, object, view) {
  const { type } = params[name];
  if (PATH.includes(name) && PATH.every((part) => part in params)) return `line/${name}`; // It goes whole or not at all.
  if (type === "region") return Object.keys(params).find((key) => params[key].type === type) === name ? type : name;
  if (type === "point") return name;
  if (name === "ids" || (name === "field" && type === "field")) return `${name}/${object}`;
  return view ? viewKey(object, view, name) : null;
}

/** A packed reply is for the Python client, and only a 3-D window has a plane to choose. */
function unasked(spec, view) {
  if (spec.views[view].path !== BUILTIN_WINDOW) return spec.views[view].path.startsWith("livesteer.") ? ["packed"] : [];
  return dimOf(spec) === 3 ? ["packed"] : ["packed", "axis", "offset"];
}

const textOf = ({ control, typed }) => (typed ? typed.text : control.value);
const write = ({ control, typed }, text) => (typed ? (typed.text = text) : (control.value = text));

export class Form {
  #inputs;
  #needed;
  #placing = []; // the inputs that say where a request goes
  #sharers = new Map(); // for each of a view's own inputs, the function that passes its text on
  #units = []; // the functions that label a value with its field's unit

  /**
   * `kind` is "commands" or "views", or "run" for inputs that are `declared` by the console. `places` holds what the
   * user has put in inputs that have a key. Forms that are shown together each have their own `group`.
   */
  constructor(spec, kind, name, map, places, { declared = spec[kind][name], group = "argument" } = {}) {
    const isView = kind === "views";
    const isCommand = kind === "commands";
    const keeps = isCommand && declared.stock && !spec.traits.spatial;
    Object.assign(this, { spec: { ...spec }, name, declared, isCommand, keeps });
    this.signature = encode([spec.name, kind, name, declared, spec.regions]); // Forms with the same have the same inputs.
    const isOwn = isCommand ? keeps || !declared.stock : isView && !isBuiltinView(spec, name);
    const isWrite = isCommand && declared.stock && name === "write";
    const takesLine = isCommand && declared.stock && "value" in declared.params && hasLines(spec);
    const context = { spec: this.spec, map, keeps, writes: declared.stock, isOwn, isWrite, takesLine };
    const hidden = isView ? unasked(spec, name) : isWrite ? FOR_GATHERS : [];
    const params = Object.entries(declared.params).filter(([key]) => !hidden.includes(key));
    this.#needed = params.filter(([key, param]) => param.required || (isWrite && key === "value")).map(([key]) => key);
    this.#inputs = new Map(params.map(([key, param]) => [key, inputFor(key, param, context)]));
    this.isLine = spec.traits.windows && isView && ["line", "flux"].includes(name) && "start" in declared.params;
    if (this.isLine) this.#inputs.get("start").extras.push(this.#lineButton(context));
    if (!keeps)
      for (const [key] of params) this.#share(key, keyOf(key, declared.params, spec.name, isView && name), places);
    this.rows = params.flatMap(([key, param], i) => this.#row(key, param, `${group}-${i}`));
  }

  /** The arguments that are filled in. Throws, and marks the input, if one is unclear or is needed. */
  read() {
    const args = {};
    for (const [name, { control, read }] of this.#inputs) {
      control.ariaInvalid = true;
      const value = read();
      if (value === undefined && this.#needed.includes(name)) throw new Error(`Fill in ${name}`);
      if (value !== undefined) args[name] = value;
      control.ariaInvalid = false;
    }
    if (this.keeps && !Object.keys(args).length) throw new Error("Fill in at least one value");
    return args;
  }

  /** What to submit. */
  call() {
    return { object: this.spec.name, incarnation: this.spec.incarnation, command: this.name, args: this.read() };
  }

  /** The texts that say where it goes, which other forms take over. */
  get regions() {
    return this.#placing.map(textOf).filter(Boolean);
  }

  get texts() {
    return new Map([...this.#inputs].map(([name, input]) => [name, textOf(input)]));
  }

  set texts(texts) {
    if (texts.has("start")) texts = new Map([["via", ""], ...texts]); // A line never takes another's corners.
    for (const [name, input] of this.#inputs) if (texts.has(name)) write(input, texts.get(name));
    this.#showUnits();
  }

  /** Takes up what has changed in its object, such as a new field, and leaves the user's typing and drawing alone. */
  follow(objects) {
    const spec = objects.find(({ name }) => name === this.spec.name);
    if (!spec || encode(spec) === encode(this.spec)) return;
    Object.assign(this.spec, spec);
    for (const input of this.#inputs.values()) input.follow?.();
    this.#showUnits();
  }

  /** Other forms get these inputs' texts, as if the user had typed them. Only a command passes its field on. */
  remember(names) {
    for (const name of names.includes("start") ? [...names, "via"] : names) this.#sharers.get(name)?.();
  }

  /** Empties the inputs that still hold these texts. */
  clear(texts) {
    for (const [name, { control }] of this.#inputs) if (control.value === texts.get(name)) control.value = "";
  }

  /** Whether a command would go everywhere, because nothing that could narrow it is filled in. */
  get boundless() {
    const { params } = this.declared;
    const limits = Object.keys(params).filter((name) => params[name].type === "region" || name === "ids");
    const blank = (name) => params[name].default === null && !this.#inputs.get(name).control.value.trim();
    return this.isCommand && !this.keeps && limits.some((name) => name !== "ids") && limits.every(blank);
  }

  shapes(plane) {
    const shapes = [...this.#inputs.values()].flatMap((input) => input.shapes?.(plane) ?? []);
    if (!this.isLine) return shapes;
    try {
      const [start, via, end] = PATH.map((name) => this.#inputs.get(name)?.read());
      return [{ points: pathOf({ start, via, end }).map((point) => plane.flatPoint(point)) }];
    } catch {
      return shapes; // It is still being typed.
    }
  }

  /** A parameter's present value is its input's placeholder. */
  showValues(values) {
    for (const [name, value] of Object.entries(values)) {
      const { control } = this.#inputs.get(name);
      if (control.options) control.options[0].text = `now ${brief(value)}`;
      else control.placeholder = `now ${brief(value)}`;
    }
  }

  #showUnits() {
    for (const show of this.#units) show();
  }

  #lineButton(context) {
    const toTexts = (points) => {
      const path = points.map((point) => context.map.plane.point(this.spec, point));
      return [path[0].join(", "), path.length > 2 ? encode(path.slice(1, -1)) : "", path.at(-1).join(", ")];
    };
    const controls = PATH.map((name) => this.#inputs.get(name)?.control ?? make("input"));
    return drawButton("line", controls, toTexts, context);
  }

  #share(name, key, places) {
    if (!key) return;
    const input = this.#inputs.get(name);
    if (places.has(key)) write(input, places.get(key)); // A field that isn't offered leaves the choice blank.
    if (name !== "field" && key !== viewKey(this.spec.name, this.name, name)) this.#placing.push(input);
    const share = () => places.set(key, textOf(input));
    const isPassedOn = [viewKey(this.spec.name, this.name, name), `line/${name}`].includes(key);
    if (isPassedOn || (this.isCommand && name === "field")) this.#sharers.set(name, share);
    for (const control of [input.control, input.typed?.typed]) control?.addEventListener("input", share);
  }

  #row(name, param, id) {
    const { control, extras = [] } = this.#inputs.get(name);
    Object.assign(control, { id, name, title: param.doc });
    control.addEventListener("input", () => (control.ariaInvalid = false));
    const unit = make("span", { className: "quiet", hidden: !param.unit }, param.unit);
    const field = this.#inputs.get("field")?.control;
    if (this.declared.stock && field && ["value", "values"].includes(name)) {
      this.#units.push(() => say(unit, this.spec.fields[field.value]?.unit ?? "", "quiet"));
      field.onchange = () => this.#showUnits();
      this.#showUnits();
    }
    return [
      make("label", { htmlFor: id, title: param.doc }, name),
      make("div", { className: "pair" }, control, unit, ...extras),
    ];
  }
}
