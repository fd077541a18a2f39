// The curve of a record or an alarm: its whole past against model time, broken at each gap.

import { make } from "./dom.js";
import { number, quantity, sentences, withUnit } from "./format.js";
import { asForgotten, orderWords, outdatedWords } from "./orders.js";
import { dimOf } from "./plane.js";
import { arrowAcross, pathOf, pointNamesOf, pointsOf } from "./results.js";
import { Series, rowsOf, widthOf } from "./series.js";

const REST_MS = 1000;
const CHOICES_MAX = 2048;
const SAVED_ROWS_MAX = 1_000_000;

/** What a record of a probe calls its points, if it names them. */
export const placeNamesOf = ({ args }) => (args.view === "probe" ? pointNamesOf(args.args.at) : []);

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
  #offered = new Set(); // A point stays among the choices once it has gone.

  /** `column` counts from 0, in a record that has several numbers at each step, or for each point's `id`. */
  constructor({ spec, order, column = 0, id }, link) {
    Object.assign(this, { spec, order, name: order.name, places: placesOf(order, spec), names: placeNamesOf(order) });
    this.#series = new Series(link, order, column, id);
    const onchange = () => (this.#series = new Series(link, order, ...this.control.selectedOptions[0].choice));
    this.control = make("select", { hidden: true, ariaLabel: "Which of its values", onchange });
  }

  get source() {
    return { record: this.order.address, column: this.#series.column || undefined, id: this.#series.id };
  }

  get key() {
    const { record, column, id } = this.source;
    return JSON.stringify([record, column, id === this.control.options[0]?.choice[1] ? undefined : id]);
  }

  get reply() {
    return this.#series.page?.newest?.reply ?? null;
  }

  get unit() {
    return this.reply?.result.units?.[this.#series.page.columns[this.#series.column]] ?? this.#series.page?.unit;
  }

  get note() {
    const isCut = this.#series.page?.ids && this.#offered.size === CHOICES_MAX;
    const cut = isCut && `Only the first ${CHOICES_MAX} values are offered; \`livesteer series\` has them all`;
    return sentences(this.#ending, cut, this.#series.note);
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

  /**
   * The plot may be thinned, so its CSV is read afresh. A gap is a row with no value, at its first and last step.
   * So are the steps that the store has dropped.
   */
  async ready() {
    const [series, rows, gaps, origins] = [this.#series, [], new Set(), new Set()];
    let page = { more_from: null };
    do {
      const since = page.more_from;
      page = await series.read(since);
      if (page.dropped_before > (since ?? this.order.step))
        gaps.add(since ?? this.order.step).add(page.dropped_before - 1);
      if (origins.add(`${page.index}/${page.attempt}`).size > 1)
        throw new Error("the record has begun again meanwhile");
      if (rows.length + page.steps.data.length > SAVED_ROWS_MAX)
        throw new Error("it has over a million steps; save it with `livesteer series`");
      for (const row of rowsOf(page, series)) rows.push(row);
      for (const step of page.gaps.flat()) gaps.add(step);
    } while (page.more_from !== null);
    for (const step of gaps) rows.push([step, null, null]);
    rows.sort(([a], [b]) => a - b);
    const place = this.places.length > 1 ? ` at ${this.places[series.column].join(" ")}` : "";
    const headings = ["step", withUnit("time", this.spec.time_unit), withUnit(this.#label + place, this.unit)];
    const { args } = this.order.args;
    const asked = { line: args.start && args.end && pathOf(args), region: args.region, where: args.where };
    const where = Object.entries(asked).filter(([, it]) => it);
    headings.push(...where.map(([name]) => name));
    this.table = { headings, length: rows.length, row: (i) => [...rows[i], ...where.map(([, it]) => it)] };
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
    const { page, column, id, width } = this.#series;
    if (this.names.length) return `${this.names[column]} ${args.field}`;
    const isOfOne = width === 1 && (args.ids?.data ?? args.ids)?.length === 1;
    const point = id !== undefined && page?.ids && !isOfOne && pointWords(width, id, column);
    return page?.columns[column] ?? [view !== "probe" && !point && view, point, args.field].filter(Boolean).join(" ");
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

  #offerColumns(page) {
    const { control, places, names } = this;
    const name = (i) =>
      names[i] ?? page.columns[i] ?? places[i]?.map((it) => number(it, 9)).join(", ") ?? `value ${i + 1}`;
    for (const id of page.ids ? Array.from(page.ids.data, String) : [undefined])
      for (let i = 0; i < widthOf(page) && this.#offered.size < CHOICES_MAX; i++) {
        if (this.#offered.has(`${id}/${i}`)) continue;
        this.#offered.add(`${id}/${i}`);
        const isChosen = id === this.#series.id && i === this.#series.column;
        const option = new Option(
          id === undefined ? name(i) : pointWords(widthOf(page), id, i),
          undefined,
          false,
          isChosen,
        );
        control.append(Object.assign(option, { choice: [i, id] }));
      }
    control.hidden = control.length < 2;
  }
}

const pointWords = (width, id, column) => `id ${id}${width > 1 ? `, component ${column}` : ""}`;
