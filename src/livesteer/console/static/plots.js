// Live plots: a value against the step, or a profile against the distance along a line.
//
// A point set that declares a view `series(id)` keeps every step itself. Anything else is sampled by the console,
// and drawn as dots, because what happened between them is unknown. Only the user closes a plot.

import { paintChart } from "./chart.js";
import { ACCENT } from "./colours.js";
import { byId, make, say, sheet } from "./dom.js";
import { moment, number, quantity, shortfall, withUnit } from "./format.js";
import { poll } from "./poll.js";
import { along, pathOf, profileOf, tableOf } from "./results.js";
import { saveButtons, stamped } from "./save.js";
import { magnitudeName, magnitudes } from "./scene.js";
import { encode } from "./wire.js";

const COLOURS = [ACCENT, "#c2570c", "#17753f", "#8e3bb5", "#0b7a85", "#a3285f", "#7a6400", "#4a5568"];
const SAMPLES_MAX = 500_000; // Past this, a plot drops its oldest tenth, and says so.
const REST_MS = 400;

export class Plots {
  #plots = [];
  #begun = false;

  constructor(link, map) {
    Object.assign(this, { link, map });
    map.onPick = (source) => this.add(source);
    map.annotators.push((plane) => this.#plots.flatMap((plot) => plot.shapes(plane)));
  }

  /** Starts with the first few points of a set that keeps series. */
  async setObjects(objects) {
    for (const plot of this.#plots) {
      const { name, incarnation } = plot.curve.spec;
      if (!objects.some((spec) => spec.name === name && spec.incarnation === incarnation)) plot.freeze();
    }
    const spec = objects.find((each) => each.kind === "points" && keepsSeries(each));
    if (this.#begun || !spec) return;
    const { result } = await this.link.query(spec.name, "layout", { limit: 3 });
    this.#begun = true;
    for (const id of result.value.id.data) this.add({ spec, id });
  }

  /** `source` is {spec, id, field?} for a point, {spec, field, at} for a place, or {spec, line} with its arguments. */
  add(source) {
    const curve = source.line ? new Profile(source) : new Trace(source);
    if (!curve.name || this.#plots.some((plot) => !plot.isFrozen && plot.curve.key === curve.key)) return;
    if (this.#plots.length === COLOURS.length)
      return say(byId("plots-problem"), `There is room for ${COLOURS.length} plots. Close one to add another.`);
    const colour = COLOURS.find((each) => !this.#plots.some((plot) => plot.colour === each));
    const plot = new Plot(this.link, this.map, curve, colour, () => this.#remove(plot));
    this.#plots.push(plot);
    byId("plots").append(plot.element);
    byId("plots").scrollLeft = byId("plots").scrollWidth;
    this.map.redraw();
  }

  #remove(plot) {
    this.#plots = this.#plots.filter((other) => other !== plot);
    plot.close();
    say(byId("plots-problem"), "");
    this.map.redraw();
  }
}

const keepsSeries = (spec) => Boolean(spec.views.series?.params.id);

/** From an array, or from a list in which what isn't finite is spelt out. Whole numbers keep every digit. */
const numbersOf = (given) =>
  Array.from(given?.data ?? given ?? [], (each) => (typeof each === "bigint" ? each : Number(each ?? NaN)));

/** One value, step after step. */
class Trace {
  across = { name: "step", whole: true };
  pairs = [];
  reply = null;
  restMs = REST_MS;
  #earlier = []; // The samples of earlier attempts, as [step, value, attempt].
  #dropped = 0;
  #isSuccessor = false;
  #columns = 1;
  #hasMoved = false;
  #wasGone = false;
  #lastAt = null; // where it was last seen

  constructor({ spec, id, at, field }) {
    field ||= keepsSeries(spec) ? null : Object.keys(spec.fields)[0];
    Object.assign(this, { spec, id, field, place: at, at });
    this.key = this.name;
  }

  get name() {
    const { spec, id, field, place } = this;
    if (place) return `${spec.name} ${field} at ${place.map((value) => number(value, 12)).join(", ")}`;
    return field === undefined ? null : `${spec.name} ${id} ${magnitudeName(field ?? "", this.#columns)}`.trim();
  }

  /** Resolves to the words for the newest value, or to null if there is none. */
  async update(link) {
    const { reply, at, pairs } = await this.#read(link);
    if (reply.attempt !== this.reply?.attempt) {
      // A resumed run takes its steps again.
      for (const pair of this.pairs) this.#earlier.push([...pair, this.reply.attempt]);
      this.pairs = [];
    }
    if (this.#isAnother(at, pairs)) {
      this.pairs = [];
      this.#earlier = [];
      this.#dropped = 0;
      this.#hasMoved = false;
      this.#isSuccessor = true;
    }
    const last = this.pairs.at(-1)?.[0] ?? -1;
    const fresh = pairs.filter(([step]) => step > last);
    // A series holds only so many steps, so a fast run must be asked more often.
    const hurry = pairs.length > 1 && fresh.length > pairs.length / 2;
    this.restMs = Math.max(REST_MS / 8, Math.min(REST_MS, this.restMs * (hurry ? 0.5 : 1.1)));
    for (const pair of fresh) this.pairs.push(pair);
    const count = this.#earlier.length + this.pairs.length;
    if (count > SAMPLES_MAX) this.#drop(count - 0.9 * SAMPLES_MAX);
    [this.reply, this.at] = [reply, at ?? this.at];
    if (at?.length) this.#lastAt = at;
    return pairs.length ? quantity(pairs.at(-1)[1], reply.result.unit) : null;
  }

  #drop(count) {
    this.pairs.splice(0, count - this.#earlier.splice(0, count).length);
    this.#dropped += count;
  }

  /** What the plot doesn't show. */
  get note() {
    const notes = [
      this.#isSuccessor && "Begun again, for a new point with this id.",
      this.#dropped && `The oldest ${this.#dropped} samples were dropped.`,
      this.#earlier.length && "Earlier attempts are in the CSV.",
    ];
    return notes.filter(Boolean).join(" ");
  }

  /**
   * A point that is now elsewhere may be a new one with its id: if it has been gone meanwhile, or if it had stood still
   * and its own series doesn't go on.
   */
  #isAnother(at, pairs) {
    if (!at?.length || !this.#lastAt) return false;
    const wasGone = this.#wasGone;
    this.#wasGone = false;
    if (`${at}` === `${this.#lastAt}`) return false;
    if (this.field) return wasGone;
    const [wasStill, [step, value] = []] = [!this.#hasMoved && this.pairs.length > 1, this.pairs.at(-1)];
    this.#hasMoved = true;
    return wasStill && !pairs.some((pair) => pair[0] === step && Object.is(pair[1], value));
  }

  get table() {
    const headings = ["step", withUnit(magnitudeName(this.field ?? "value", this.#columns), this.reply.result.unit)];
    const earlier = this.#earlier;
    const attempt = earlier.length ? [this.reply.attempt] : [];
    const dropped = this.#dropped ? [this.#dropped] : [];
    if (attempt.length) headings.push("attempt");
    if (dropped.length) headings.push("earlier samples dropped");
    const row = (i) => [...(earlier[i] ?? [...this.pairs[i - earlier.length], ...attempt]), ...dropped];
    return { headings, length: earlier.length + this.pairs.length, row };
  }

  paths() {
    return this.at?.length ? [[this.at]] : [];
  }

  async #read(link) {
    const { spec, id, field, place } = this;
    if (place) {
      const reply = await link.query(spec.name, "probe", { field, at: place });
      return { reply, pairs: reply.result.mask ? [] : [[reply.step, ...numbersOf([reply.result.value])]] };
    }
    if (field) {
      const reply = await link.query(spec.name, "values", { field, ids: [id], allow_unknown: true });
      const { value, positions } = reply.result;
      if (value.shape[0]) this.#columns = value.shape[1] ?? 1;
      else if (!reply.missing.length) this.#wasGone = true;
      return { reply, at: [...positions.data], pairs: Array.from(magnitudes(value), (each) => [reply.step, each]) };
    }
    const reply = await link.query(spec.name, "series", { id });
    const { value, steps, position } = reply.result;
    const values = numbersOf(value);
    const pairs = numbersOf(steps).map((step, i) => [Number(step), values[i]]);
    return { reply, at: position, pairs };
  }
}

/** A field along a line, at the newest step. */
class Profile {
  note = "";
  pairs = [];
  reply = null;
  restMs = REST_MS;

  constructor({ spec, line }) {
    const name = `${spec.name} ${line.field} along a line`;
    Object.assign(this, {
      spec,
      line,
      name,
      key: encode([spec.name, line]),
      across: { name: "distance", unit: spec.unit },
    });
  }

  async update(link) {
    this.reply = await link.query(this.spec.name, "line", this.line);
    this.pairs = profileOf(this.reply.result);
    return `step ${this.reply.step}`;
  }

  get table() {
    const { spec, line, reply } = this;
    return stamped(tableOf({ spec, args: line, result: reply.result }), reply, withUnit("time", spec.time_unit));
  }

  /** The line, and a ring at its start or at the distance that is pointed at in the plot. */
  paths(distance = 0) {
    const path = pathOf(this.line);
    return [path, [along(path, distance)]];
  }
}

class Plot {
  isFrozen = false;
  #pointer = null;
  #picked = null;
  #paintAgainAt = 0; // A long series is painted less often than it is read.

  constructor(link, map, curve, colour, onClose) {
    Object.assign(this, { curve, colour, canvas: make("canvas"), latest: make("output") });
    this.note = make("small", { hidden: true });
    const heading = (this.heading = make("b", { className: curve.line ? "wide" : "" }, curve.name));
    heading.style.color = colour;
    const close = make("button", { onclick: onClose, ariaLabel: `Close the plot of ${curve.name}` }, "×");
    const saves = saveButtons({
      name: () => curve.reply && `${curve.name} step ${curve.reply.step}`,
      table: () => curve.table,
      picture: () => {
        const { name, reply, spec } = curve;
        const canvas = sheet();
        paintChart(canvas, this.#series);
        return { rows: [[name], [`${moment(reply, spec)}. ${shortfall(reply.missing)} ${curve.note}`]], canvas };
      },
    });
    const caption = make("figcaption", {}, heading, close, this.latest, make("span", {}, ...saves), this.note);
    this.element = make("figure", {}, caption, this.canvas);
    const point = (x) => ((this.#pointer = x), this.#paint(), map.redraw());
    this.canvas.onpointermove = (event) => point(event.offsetX);
    this.canvas.onpointerleave = () => point(null);
    const onFailure = (error) => {
      if (this.isFrozen) return;
      say(this.latest, "not updating", "bad");
      this.latest.title = error.message;
    };
    this.poller = poll(link, REST_MS, (feed) => this.#update(feed), onFailure);
    this.watcher = new ResizeObserver(() => this.#paint());
    this.watcher.observe(this.canvas);
  }

  /** Its object has gone. What it has gathered can still be read and saved. */
  freeze() {
    this.isFrozen = true;
    this.poller.stop();
    this.#paint();
    say(this.latest, `${this.curve.spec.name} was deleted`, "bad");
  }

  close() {
    this.poller.stop();
    this.watcher.disconnect();
    this.element.remove();
  }

  shapes(plane) {
    const paths = !this.isFrozen && plane.suits(this.curve.spec) ? this.curve.paths(this.#picked?.[0]) : [];
    return paths.map((path) => ({ points: path.map((point) => plane.flatPoint(point)), colour: this.colour }));
  }

  async #update(feed) {
    feed.intervalMs = this.curve.restMs;
    const words = await this.curve.update(feed);
    if (this.isFrozen) return REST_MS;
    say(this.note, this.curve.note, "warn");
    const { missing, ended } = this.curve.reply;
    const hasGap = missing.length && this.curve.pairs.some(([, value]) => Number.isNaN(value));
    if (words) say(this.latest, hasGap ? `${words}, partly missing` : words, hasGap ? "bad" : "");
    else say(this.latest, missing.length ? "missing" : "nothing there", "bad");
    this.latest.title = shortfall(missing);
    if (this.heading.textContent !== this.curve.name) this.heading.textContent = this.curve.name;
    if (ended || performance.now() >= this.#paintAgainAt) this.#paint();
    return ended ? 10 * REST_MS : this.curve.restMs;
  }

  get #series() {
    const { pairs, across, reply } = this.curve;
    return { pairs, across, unit: reply?.result.unit, colour: this.colour };
  }

  #paint() {
    const began = performance.now();
    this.#picked = paintChart(this.canvas, this.#series, this.#pointer);
    this.#paintAgainAt = began + 20 * (performance.now() - began);
  }
}
