// A record's past, read from the gateway's disk and then kept up with.
//
// A row is [step, time, value]. A long past is thinned to each stretch's least and greatest value, so no peak is lost.

import { count } from "./format.js";

const ROWS_MAX = 20_000;

/** How many numbers a step has, or in a record of points, how many each point has. */
export const widthOf = ({ steps, values, ids }) =>
  values?.data.length / steps.data.length / (ids?.data.length ?? 1) || 0;

/** The rows of one answer, for one column of its values, or of those of the point `id`. A missing value is null. */
export function* rowsOf(page, { column, id }) {
  const { steps, times, values, mask, ids } = page;
  const [width, point] = [widthOf(page), ids ? ids.data.findIndex((each) => `${each}` === id) : 0];
  for (let i = 0; i < steps.data.length; i++) {
    const at = (i * (ids?.data.length ?? 1) + point) * width + column;
    const isMissing = column >= width || point < 0 || mask?.data[at];
    yield [Number(steps.data[i]), times.data[i], isMissing ? null : values.data[at]];
  }
}

export class Series {
  rows = [];
  gaps = []; // each as its first and last step
  page = null; // the newest answer that had a row
  width = 0; // how many numbers each point has, in a record of points
  droppedBefore = null;
  isThinned = false;
  #origin = "";
  #checks = 0;

  /** With no `column`, it has only steps and times. A record of points takes a point's `id`, as text. */
  constructor(link, { name, index }, column = null, id = undefined) {
    Object.assign(this, { link, name, index, column, id });
  }

  read(since_step = null, more = {}) {
    return this.link.ask("ReadSeries", {
      name: this.name,
      order: this.index,
      since_step,
      values: this.column !== null,
      ...more,
    });
  }

  /** Resolves to whether there is more to read at once. */
  async update() {
    if (await this.#hasGapFilled()) this.#clear();
    const last = this.rows.at(-1)?.[0] ?? null;
    const page = await this.read(last);
    const origin = `${page.index}/${page.attempt}`;
    if (last !== null && origin !== this.#origin) return (this.#clear(), true); // The run was resumed.
    this.#origin = origin;
    if (page.steps.data.length) this.page = page;
    this.gaps = [...this.gaps.filter(([, end]) => last !== null && end < last), ...page.gaps];
    if (page.ids?.data.length) this.width = widthOf(page);
    // With no id, `column` counts through the numbers of the first points.
    if (page.ids?.data.length && this.id === undefined)
      [this.id, this.column] = [`${page.ids.data[Math.floor(this.column / this.width)]}`, this.column % this.width];
    if ((this.droppedBefore = page.dropped_before) > this.rows[0]?.[0]) {
      this.rows = this.rows.filter(([step]) => step >= page.dropped_before);
      this.gaps = this.gaps.filter(([, end]) => end >= page.dropped_before);
    }
    for (const row of rowsOf(page, this)) {
      if (last === null || row[0] > last) this.rows.push(row);
      if (this.rows.length > ROWS_MAX) this.#thin();
    }
    return page.more_from !== null;
  }

  /** What it lacks. */
  get note() {
    const listed = this.gaps.slice(0, 2).map(([first, last]) => (first === last ? first : `${first}–${last}`));
    const more = this.gaps.length > 2 ? `, and ${count(this.gaps.length - 2, "more gap")}` : "";
    const dropped = this.droppedBefore;
    const notes = [
      listed.length && `Not recorded: steps ${listed.join(", ")}${more}.`,
      dropped !== null && `The store has dropped all before step ${dropped}.`,
    ];
    return notes.filter(Boolean).join(" ");
  }

  #clear() {
    Object.assign(this, { rows: [], gaps: [], page: null, isThinned: false });
  }

  /** Steps may reach a gateway late. Each round asks about one gap: the newest, and the others in turn. */
  async #hasGapFilled() {
    if (!this.gaps.length) return false;
    const [first, last] = this.gaps.at(this.#checks++ % 2 ? (this.#checks >> 1) % this.gaps.length : -1);
    return (await this.read(first, { until_step: last, values: false })).steps.data.length > 0;
  }

  #thin() {
    const { rows } = this;
    const width = 2 ** Math.ceil(Math.log2((8 * (rows.at(-1)[0] - rows[0][0])) / ROWS_MAX));
    const kept = new Set([rows[0], rows.at(-1)]);
    for (const stretch of Map.groupBy(rows, ([step]) => Math.floor(step / width)).values()) {
      let least, most, odd;
      for (const row of stretch) {
        if (row[2] === null || !Number.isFinite(Number(row[2]))) odd ??= row;
        else if (!least) least = most = row;
        else if (row[2] < least[2]) least = row;
        else if (row[2] > most[2]) most = row;
      }
      kept.add(least).add(most).add(odd);
    }
    this.rows = rows.filter((row) => kept.has(row));
    this.isThinned = true;
  }
}
