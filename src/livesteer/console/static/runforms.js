// Forms for the run's own commands. Each is made of Forms: its own inputs, a view's, and an alarm's action.

import { make } from "./dom.js";
import { Form } from "./form.js";
import { dimOf } from "./plane.js";
import { toBase64 } from "./wire.js";

const FILE_BYTES_MAX = 4 << 20;
const THEN = "then.";

const param = (type, doc, more = {}) => ({
  ...{ type, doc, default: null, unit: "", low: null, high: null, choices: [], required: false },
  ...more,
});
const needed = (type, doc, more = {}) => param(type, doc, { required: true, ...more });
const NAME = needed("str", "What everybody will know it by.");

/** The parameters that can follow a series. */
export const followable = (spec) =>
  spec.commands.set?.stock ? Object.keys(spec.params).filter((name) => spec.params[name].type === "float") : [];

/** The run's commands that suit an object, declared as an object's own are. */
export function runCommands(spec, mayPause) {
  const commands = {
    define: spec.traits.spatial && {
      doc: "Give an expression a name, so that it is a field for everybody.",
      params: {
        name: NAME,
        expression: needed("str", "Of other fields.", { hint: "such as depth * speed" }),
        unit: param("str", "Of its values.", { hint: "such as m2/s, optional" }),
      },
    },
    track: spec.traits.windows && track(spec),
    follow: followable(spec).length && follow(spec),
    forget: { doc: "End a track, record, alarm or definition, for everybody.", params: { name: NAME } },
    cancel: {
      doc: "End a forcing series, or call off a schedule. A parameter keeps its last value.",
      params: { index: needed("int", "Its number in the history.") },
    },
    pause: mayPause && {
      doc: "Pause the simulation at its next step, for everybody.",
      params: { at_most_s: param("float", "It goes on by itself after this.", { default: 600, unit: "s" }) },
    },
  };
  return Object.fromEntries(Object.entries(commands).filter(([, declared]) => declared));
}

function track(spec) {
  const plane = {
    axis: param("str", "The axis that the plane cuts.", { default: "z", choices: ["z", "y", "x"] }),
    offset: param("float", "Where it cuts."),
  };
  const doc =
    "Keep a map over every step from now: a field's max or min, " +
    "the first time that a condition holds, or the duration for which it does.";
  const params = {
    name: NAME,
    field: needed("field", "A field, or a condition such as depth > 0.05.", { expression: true }),
    how: param("str", "What is kept.", { default: "max", choices: ["max", "min", "first", "duration"] }),
    region: param("region", "Where."),
    shape: param("shape", "Rows and columns.", { default: [200, 320] }),
    ...(dimOf(spec) === 3 && plane),
    ...(spec.levels > 1 && { min_level: param("int", "Coarser cells are ignored.") }),
  };
  return { doc, params };
}

function follow(spec) {
  const column = param("str", "Its heading, or its place from 1.", { hint: "if there are over two" });
  const times = spec.time_unit ? `model times in ${spec.time_unit}` : "model times";
  const params = {
    parameter: needed("str", "What follows the series.", { choices: followable(spec) }),
    file: needed("file", "A CSV file."),
    time_column: column,
    value_column: column,
    decimal: param("str", "The decimal mark, if the numbers leave it open.", { choices: [".", ","] }),
  };
  return { doc: `Have a parameter follow a CSV file of ${times} and values, such as a hydrograph.`, params };
}

function keptView(kind, spec) {
  const record = {
    name: NAME,
    every: param("int", "Steps apart. With neither interval, every step is due.", { unit: "steps" }),
    every_time: param("float", "Model time apart, in place of steps.", { unit: spec.time_unit }),
  };
  const alarm = { name: NAME, above: param("float", "It fires above this."), below: param("float", "Or below this.") };
  return kind === "record"
    ? { doc: "Keep this view's answers from now on, even with nobody connected, as the budget allows.", params: record }
    : { doc: "Test this view at every step, and fire once, when it is above or below a limit.", params: alarm };
}

/** It stands in for a Form. `kind` is "run" with a command's name, or "record" or "alarm" with a view's. */
export class RunForm {
  isCommand = true;
  #own;
  #view = null;
  #action = null;
  #actions = null;

  constructor(spec, kind, name, map, places, objects) {
    this.spec = spec;
    this.name = kind === "run" ? name : kind;
    this.declared = kind === "run" ? runCommands(spec, true)[name] : keptView(kind, spec);
    this.#own = new Form(spec, "run", this.name, map, places, { declared: this.declared, group: "own" });
    if (kind !== "run") this.#view = new Form(spec, "views", name, map, places);
    const [label, input, ...others] = this.#own.rows;
    this.rows = [label, input, ...(this.#view?.rows ?? []), ...others];
    if (kind === "alarm") this.rows.push(...this.#actionRows(objects, map));
    this.signature = [this.#own.signature, this.#view?.signature, this.#actions?.textContent].join();
  }

  follow(objects) {
    for (const form of [this.#own, this.#view, this.#action]) form?.follow(objects);
    this.spec = this.#own.spec;
  }

  remember(names) {
    for (const form of [this.#own, this.#view]) form?.remember(names);
  }

  /** What to submit. Throws if an input is unclear. */
  call() {
    const { spec, name: command } = this;
    const own = this.#own.read();
    for (const name of ["every", "every_time"])
      if (own[name] <= 0) throw new Error(`${name} must be above 0, or blank`);
    for (const [name, value] of Object.entries(own))
      if (this.declared.params[name].type === "int" && Number(value) % 1)
        throw new Error(`${name} must be a whole number, not ${value}`);
    if (["forget", "cancel", "pause"].includes(command)) return { object: "", command, args: own };
    const call = { object: "", incarnation: spec.incarnation, command, args: { object: spec.name, ...own } };
    if (command === "follow") return { ...call, ...forcingOf(call.args) };
    if (this.#view) Object.assign(call.args, { view: this.#view.name, args: this.#view.read() });
    if (this.#action) call.args.then = [this.#action.call()];
    return call;
  }

  get texts() {
    const action = [...(this.#action?.texts ?? [])].map(([name, text]) => [THEN + name, text]);
    const view = [...(this.#view?.texts ?? [])].map(([name, text]) => [`view.${name}`, text]);
    return new Map([...this.#own.texts, ...view, [THEN, this.#actions?.value], ...action]);
  }

  /** A view's inputs may go by their bare names, unless the command has one of that name. */
  set texts(texts) {
    const within = (prefix) =>
      [...texts].filter(([name]) => name.startsWith(prefix)).map(([name, text]) => [name.slice(prefix.length), text]);
    this.#own.texts = texts;
    const others = [...texts].filter(([name]) => !Object.hasOwn(this.declared.params, name));
    if (this.#view) this.#view.texts = new Map([...others, ...within("view.")]);
    if (!this.#actions || !texts.get(THEN)) return;
    this.#actions.value = texts.get(THEN);
    this.#actions.oninput();
    if (this.#action) this.#action.texts = new Map(within(THEN));
  }

  get regions() {
    return [this.#own, this.#view].flatMap((form) => form?.regions ?? []);
  }

  get boundless() {
    return Boolean(this.#action?.boundless);
  }

  shapes(plane) {
    return [this.#own, this.#view, this.#action].flatMap((form) => form?.shapes(plane) ?? []);
  }

  #actionRows(objects, map) {
    const calls = objects.flatMap((spec) => Object.keys(spec.commands).map((name) => ({ spec, name })));
    const options = calls.map(
      ({ spec, name }) => new Option(`${spec.name}.${name}`, JSON.stringify([spec.name, name])),
    );
    const select = make("select", { id: "then", name: "then" }, new Option("only tell people", ""), ...options);
    const rows = make("div", { className: "contents" });
    select.oninput = () => {
      const { spec, name } = calls[select.selectedIndex - 1] ?? {};
      this.#action = spec ? new Form(spec, "commands", name, map, new Map(), { group: "then" }) : null;
      rows.replaceChildren(...(this.#action?.rows ?? []));
    };
    this.#actions = select;
    return [make("label", { htmlFor: "then" }, "then"), make("div", { className: "pair" }, select), rows];
  }
}

/** The gateway reads the file when the command's turn comes, and its series then replaces these arguments. */
function forcingOf({ object, parameter, file, time_column, value_column, decimal }) {
  if (file.size > FILE_BYTES_MAX) throw new Error(`${file.name} is over 4 MiB; load it with \`livesteer follow\``);
  if (!time_column !== !value_column) throw new Error("Fill in both time_column and value_column, or neither");
  const columns = time_column && [time_column, value_column];
  const readFile = async () => ({ object, parameter, columns, decimal, name: file.name, data: await toBase64(file) });
  return { args: { object, parameter, file: file.name }, readFile };
}
