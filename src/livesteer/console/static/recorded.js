// The curve of a record or an alarm: its whole past against model time, broken at each gap.

import { make } from "./dom.js";
import { number, quantity, sentences, withUnit } from "./format.js";
import { asForgotten, orderWords, outdatedWords } from "./orders.js";
import { dimOf } from "./plane.js";
import { arrowAcross, pathOf, pointsOf } from "./results.js";
import { Series, rowsOf } from "./series.js";

const REST_MS = 1000;
const CHOICES_MAX = 2048;
const SAVED_ROWS_MAX = 1_000_000;

/** Where a record of a probe samples. */
export const placesOf = ({ args }, spec) =>
  args.view === "probe" && spec.traits.windows ? pointsOf(args.args.at, dimOf(spec)) : [];

export class Recorded {
  pairs = [];
  gaps = [];
  across = {};
  restMs = REST_MS;
  table = null;
  caution = "";
  #ending = "";
  #series;

  /** `column` counts from 0, in a record that has several numbers at each step. */
  constructor({ spec, order, column = 0 }, link) {
    Object.assign(this, { spec, order, name: order.name, places: placesOf(order, spec) });
    this.#series = new Series(link, order, column);
    const onchange = () => (this.#series = new Series(link, order, this.control.selectedIndex));
    this.control = make("select", { hidden: true, ariaLabel: "Which of its values", onchange });
  }

  get source() {
    return { record: this.order.id, column: this.#series.column || undefined };
  }

  get key() {
    return JSON.stringify(this.source);
  }

  get reply() {
    return this.#series.page?.newest?.reply ?? null;
  }

  get unit() {
    return this.reply?.result.units?.[this.#series.page.columns[this.#series.column]] ?? this.#series.page?.unit;
  }

  get note() {
    return sentences(this.#ending, this.#series.note);
  }

  get subject() {
    const place = this.places[this.#series.column];
    const { name, time_unit } = this.spec;
    return place
      ? `${name} ${this.#label} at ${place.join(", ")}`
      : `${this.#label}: ${orderWords(this.order, time_unit)}`;
  }

  followOrders(orders, fired) {
    const { index } = this.order;
    this.order = orders.find((order) => order.index === index) ?? asForgotten(this.order);
    const { isForgotten } = this.order;
    this.#ending = isForgotten
      ? "Forgotten, so no longer updating"
      : fired.has(index)
        ? "Fired, so no longer updating"
        : "";
    this.caution = outdatedWords(orders, this.spec, this.order);
  }

  /** Its newest value, or the last at or before the step of the recorded map that is shown. */
  headline(shownStep = Infinity) {
    const [step, , value = null] = this.#series.rows.findLast(([each]) => each <= shownStep) ?? [];
    if (step === undefined) return { text: shownStep < Infinity ? "not recorded by then" : "nothing yet" };
    return {
      text: value === null ? "nothing there" : `${this.#label} ${quantity(value, this.unit)}`,
      step,
      isBad: value === null,
    };
  }

  async update() {
    const series = this.#series;
    this.restMs = (await series.update()) ? 0 : REST_MS;
    const { rows, page } = series;
    const isTimed = rows.every(([, time], i) => time > (rows[i - 1]?.[1] ?? -Infinity));
    this.across = isTimed ? { name: "time", unit: this.spec.time_unit } : { name: "step" };
    this.#trace(series, isTimed ? 1 : 0);
    if (page) this.#offerColumns(page);
  }

  /** The plot may be thinned, so its CSV is read afresh. A gap is a row with no value, at its first and last step. */
  async ready() {
    const [series, rows, gaps, origins] = [this.#series, [], new Set(), new Set()];
    let page = { more_from: null };
    do {
      page = await series.read(page.more_from);
      if (origins.add(`${page.index}/${page.attempt}`).size > 1)
        throw new Error("the record has begun again meanwhile");
      if (rows.length + page.steps.data.length > SAVED_ROWS_MAX)
        throw new Error("it has over a million steps; save it with `livesteer series`");
      for (const row of rowsOf(page, series.column)) rows.push(row);
      for (const step of page.gaps.flat()) gaps.add(step);
    } while (page.more_from !== null);
    for (const step of gaps) rows.push([step, null, null]);
    rows.sort(([a], [b]) => a - b);
    const place = this.places.length > 1 ? ` at ${this.places[series.column].join(" ")}` : "";
    const headings = ["step", withUnit("time", this.spec.time_unit), withUnit(this.#label + place, this.unit)];
    this.table = { headings, length: rows.length, row: (i) => rows[i] };
  }

  paths() {
    const { view, args } = this.order.args;
    const place = this.places[this.#series.column];
    const isAlong =
      this.spec.traits.windows && ["flux", "line"].includes(view) && [args.start, args.end].every(Array.isArray);
    return place ? [[place]] : !isAlong ? [] : [pathOf(args), ...(view === "flux" ? [arrowAcross(pathOf(args))] : [])];
  }

  get #label() {
    const { view, args } = this.order.args;
    const label = [view !== "probe" && view, args.field].filter(Boolean).join(" ");
    return this.#series.page?.columns[this.#series.column] ?? label;
  }

  #trace({ rows, gaps }, axis) {
    this.pairs = [];
    this.gaps = [];
    let next = 0;
    rows.forEach((row, i) => {
      const passed = next;
      while (gaps[next]?.[0] < row[0]) next++;
      if (i && next > passed) {
        this.gaps.push([rows[i - 1][axis], row[axis]]);
        this.pairs.push([rows[i - 1][axis], NaN]);
      }
      this.pairs.push([row[axis], row[2] ?? NaN]);
    });
  }

  #offerColumns({ values, steps, columns }) {
    const length = Math.min(CHOICES_MAX, values.data.length / steps.data.length);
    if (length === this.control.length) return;
    const name = (i) => columns[i] ?? this.places[i]?.map((it) => number(it, 9)).join(", ") ?? `value ${i + 1}`;
    this.control.replaceChildren(...Array.from({ length }, (_, i) => new Option(name(i))));
    Object.assign(this.control, { hidden: length < 2, selectedIndex: this.#series.column });
  }
}
