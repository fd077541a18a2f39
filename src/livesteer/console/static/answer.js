// A view's answer under the form: its facts, its table or picture, and its places on the map.

import { Camera } from "./camera.js";
import { paintChart } from "./chart.js";
import { ACCENT, NOT_FINITE, Scale } from "./colours.js";
import { byId, describe, make, sheet, surface } from "./dom.js";
import { brief, clip, count, moment, number, sentences, shortfall, withUnit } from "./format.js";
import { paintAxes, paintColourBar } from "./paint.js";
import { Plane } from "./plane.js";
import { factsOf, isBuiltinView, isLine, isWindow, profileOf, tableOf } from "./results.js";
import { noted, saveButtons, stamped, totalIfCut } from "./save.js";

const ROWS_MAX = 100;
const WINDOW_MARGIN = { left: 62, top: 6, right: 84, bottom: 34 };

export class Answer {
  #shown = null; // {spec, view, args, reply, result}

  constructor(map) {
    this.map = map;
    map.annotators.push((plane) => this.#marks(plane));
  }

  clear() {
    this.#shown = null;
    byId("answer").replaceChildren();
    this.map.redraw();
  }

  /** Its step, what it lacks and the `note` on it are part of it, and go only when it does. */
  show(spec, view, args, reply, note = "") {
    const label = sentences(moment(reply, spec), shortfall(reply.missing), note);
    const answer = (this.#shown = { spec, view, args, reply, result: reply.result });
    const [table, list] = [tableOf(answer), make("dl")];
    const facts = [...factsOf(answer), ...summary(answer)];
    const words = facts.map(([name, value, unit]) => [
      name === "plain" && isBuiltinView(spec, view) ? "unweighted sum" : name,
      `${brief(value, Array.isArray(value) ? 10 : 7)} ${value === null ? "" : unit}`.trim(),
    ]);
    const paint = isWindow(reply.result) ? paintWindow : isLine(reply.result) ? paintProfile : null;
    const canvas = paint && make("canvas");
    const rows = table && !paint ? firstRows(table) : [];
    const cut = table ? totalIfCut(table, reply) : [];
    if (args.region && !table) cut.push(["region", args.region]);
    if (args.field && !table) cut.push(["field", args.field]);
    if (args.where) cut.push(["where", args.where]);
    const placed = [args.field, ...["at", "start", "via", "end", "region"].map((name) => args[name])]
      .filter(Boolean)
      .map((it) => brief(it));
    if (args.where) placed.push(`where ${args.where}`);
    const buttons = saveButtons({
      name: () => `${clip([spec.name, view, ...placed].join(" "), 120)} step ${reply.step}`,
      table: () => noted(stamped(table ?? factTable(facts), reply, withUnit("time", spec.time_unit), cut), note),
      picture: () => {
        const large = paint && sheet();
        paint?.(large, answer);
        return { rows: [[title(answer)], [label], ...words, ...rows], canvas: large };
      },
    });
    const share = rows.length && table.length > ROWS_MAX ? `${ROWS_MAX} of ${count(table.length, "row")}` : "";
    describe(list, words);
    byId("answer").replaceChildren(
      make("p", { id: "answered", className: reply.missing.length ? "bad" : note ? "warn" : "quiet" }, label),
      list,
      ...(canvas ? [canvas] : rows.length ? [grid(rows)] : []),
      make(
        "div",
        { className: "pair quiet" },
        make("span", {}, share),
        make("span", { className: "end" }, "Save as"),
        ...buttons,
      ),
    );
    paint?.(canvas, answer);
    this.map.redraw();
  }

  #marks(plane) {
    if (!this.#shown || !plane.suits(this.#shown.spec)) return [];
    const { view, result, reply } = this.#shown;
    const mark = (at, text, colour) => (Array.isArray(at) ? [{ points: [plane.flatPoint(at)], text, colour }] : []);
    const value = `${typeof result.value === "object" ? "" : brief(result.value, 4)} ${result.unit ?? ""}`.trim();
    return [
      ...mark(result.position, `${view} ${value} at step ${reply.step}${reply.missing.length ? " (partial)" : ""}`),
      ...mark(result.nonfinite_position, "NaN or infinite", `rgb(${NOT_FINITE})`),
    ];
  }
}

function title({ spec, view, args }) {
  const asked = Object.entries(args).map(([name, value]) => `${name}=${brief(value)}`);
  return `${spec.name}.${view}(${asked.join(", ")})`;
}

/** What a picture or a long list says at a glance. */
function summary({ result }) {
  const { value, mask, unit = "" } = result;
  if (value?.level?.data && value.lo) {
    const levels = [...Map.groupBy(value.level.data, Number)];
    return levels.map(([level, { length }]) => [`level ${level}`, count(length, "patch", "patches"), ""]);
  }
  if (!isWindow(result) && !isLine(result)) return [];
  const present = value.data.filter((_, i) => !mask?.data[i]);
  const finite = present.filter((each) => Number.isFinite(Number(each)));
  const extreme = (beats) => (finite.length ? finite.reduce((best, each) => (beats(each, best) ? each : best)) : null);
  const oddities = [
    ["missing", value.data.length - present.length, ""],
    ["nonfinite", present.length - finite.length, ""],
  ];
  return [
    ["samples", value.shape.join(" × "), ""],
    ["least sample", extreme((a, b) => a < b), unit],
    ["greatest sample", extreme((a, b) => a > b), unit],
    ...oddities.filter(([, amount]) => amount),
  ];
}

/** One row, with a column for each fact, or for each number of one that is a point or an array. */
function factTable(facts) {
  const cells = facts.flatMap(([name, value, unit]) => {
    const parts = value?.data ?? (Array.isArray(value) ? value : null);
    if (!parts) return [[withUnit(name, unit), value]];
    const suffix = (i) => (name.endsWith("position") ? "xyz"[i] : i);
    return Array.from(parts, (part, i) => [withUnit(`${name} ${suffix(i)}`, unit), part]);
  });
  return { headings: cells.map(([heading]) => heading), length: 1, row: () => cells.map(([, value]) => value) };
}

function firstRows({ headings, length, row }) {
  return [
    headings,
    ...Array.from({ length: Math.min(length, ROWS_MAX) }, (_, i) =>
      row(i).map((it) => (it === null ? "" : typeof it === "string" ? it : number(it, 6))),
    ),
  ];
}

function grid([headings, ...rows]) {
  const line = (tag, cells) => make("tr", {}, ...cells.map((text) => make(tag, {}, text)));
  const body = make("tbody", {}, ...rows.map((cells) => line("td", cells)));
  return make("div", { className: "rows" }, make("table", {}, make("thead", {}, line("th", headings)), body));
}

function paintProfile(canvas, { spec, result }) {
  const across = { name: "distance", unit: spec.unit };
  paintChart(canvas, { pairs: profileOf(result), across, unit: result.unit, colour: ACCENT });
}

function paintWindow(canvas, { spec, args, result: { value, mask, extent, unit } }) {
  const [{ pen, width, height }, camera] = [surface(canvas), new Camera(WINDOW_MARGIN)];
  camera.resize(width, height);
  camera.fit(extent);
  const scale = new Scale(byId("palette").value, NaN, NaN, value.data, mask?.data);
  pen.imageSmoothingEnabled = false;
  pen.drawImage(scale.picture(value, mask?.data), ...camera.rectangle(extent));
  paintAxes(pen, camera, new Plane(args.axis).names, spec.unit);
  paintColourBar(pen, camera, scale, withUnit(args.field ?? "value", unit));
}
