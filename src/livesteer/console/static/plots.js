// Plots: a record's past, a live value against the step, or a profile against the distance along a line.
//
// A point set that declares a view `series(id)` keeps every step itself. Anything else is sampled by the console,
// and drawn as dots, because what happened between them is unknown. Only the user closes a plot.

import { ACCENT, INK } from "./colours.js";
import { apart, byId, say } from "./dom.js";
import { clip, number, quantity, shortfall, withUnit } from "./format.js";
import { distance } from "./gestures.js";
import { goesBy, hasSeries, newestDefinition } from "./orders.js";
import { dimOf } from "./plane.js";
import { Plot, REST_MS } from "./plot.js";
import { Recorded, placeNamesOf, placesOf } from "./recorded.js";
import { DISCHARGE, along, arrowAcross, pathOf, profileOf, tableOf } from "./results.js";
import { stamped } from "./save.js";
import { magnitudeName, magnitudes } from "./scene.js";
import { encode } from "./wire.js";

const COLOURS = [ACCENT, "#c2570c", "#17753f", "#8e3bb5", "#0b7a85", "#a3285f", "#7a6400", "#4a5568"];
const SAMPLES_MAX = 500_000; // Past this, a plot drops its oldest tenth, and says so.
const GAUGES_MAX = 2048; // that are drawn on the map

export class Plots {
  onRecord = () => {}; // It is given an object's name, a view's, and the texts of its arguments.
  #plots = [];
  #objects = [];
  #orders = [];
  #gauges = []; // the places of recorded probes, as {spec, order, column, at, text}
  #begun = false;
  #commands = []; // those of the history that are marked
  #fired = new Set(); // the indices of alarms

  constructor(link, map) {
    Object.assign(this, { link, map });
    map.onPick = (source, pixel) => this.add(this.#gaugeAt(pixel) ?? this.#recordOf(source) ?? source);
    map.onScene = () => this.#label();
    link.onOutage(map.onScene);
    const shapesOf = (plot, plane) => apart(`The place of “${plot.curve.name}”`, () => plot.shapes(plane), []);
    map.annotators.push((plane) => this.#gaugeShapes(plane));
    map.annotators.push((plane) => this.#plots.flatMap((plot) => shapesOf(plot, plane)));
  }

  /** What is plotted, as the address holds it. */
  get sources() {
    return this.#plots.filter((plot) => !plot.isFrozen).map(({ curve }) => curve.source);
  }

  /** Starts with the `sources` of an address, or else the first few recorded gauges, or points that keep series. */
  async setObjects(objects, orders, sources) {
    this.#objects = objects;
    this.#orders = orders;
    for (const plot of this.#plots.filter((each) => !each.isFrozen)) {
      const { spec, order } = plot.curve;
      if (!order && this.#specOf(spec.name)?.incarnation !== spec.incarnation) plot.freeze();
    }
    this.#followOrders();
    this.#gauges = orders.flatMap((order) => apart(`“${order.name}”`, () => this.#gaugesOf(order), []));
    if (this.#begun) return;
    const first = sources?.map((source) => this.#checked(source)) ?? (await this.#firstGauges());
    this.#begun = Boolean(sources) || first.length > 0;
    for (const source of first.filter(Boolean)) this.add(source);
  }

  #gaugesOf(order) {
    const spec = order.kind === "record" && !order.isForgotten && this.#specOf(order.args.object);
    if (!spec) return [];
    const names = placeNamesOf(order);
    return placesOf(order, spec).map((at, column) => ({ spec, order, column, at, text: names[column] ?? order.name }));
  }

  mark(commands) {
    if (encode(commands) === encode(this.#commands)) return;
    this.#commands = commands;
    for (const plot of this.#plots) plot.mark(commands);
  }

  setFired(indices) {
    this.#fired = new Set(indices);
    this.#followOrders();
  }

  #followOrders() {
    for (const { curve } of this.#plots.filter((plot) => !plot.isFrozen))
      apart(`“${curve.name}”`, () => curve.followOrders?.(this.#orders, this.#fired));
    this.#label();
  }

  #label() {
    for (const plot of this.#plots) apart(`“${plot.curve.name}”`, () => plot.label());
  }

  addRecord(order) {
    const spec = this.#specOf(order.args.object);
    if (spec) this.add({ spec, order });
    byId("plots").lastElementChild.scrollIntoView({ block: "nearest" });
  }

  #specOf(name) {
    return this.#objects.find((spec) => spec.name === name);
  }

  async #firstGauges() {
    const spec = this.#objects.find((each) => each.traits.roams && keepsSeries(each));
    if (this.#gauges.length || !spec) return this.#gauges.slice(0, 3);
    const { result } = await this.link.query(spec.name, "layout", { limit: 3 });
    return Array.from(result.value.id.data, (id) => ({ spec, id }));
  }

  /** An address may hold anything. Returns null unless this is a source that the run has. */
  #checked({ object, record, column = 0, id, field, at, line, flux }) {
    const order = this.#orders.find((each) => goesBy(each, record) && hasSeries(each));
    const spec = this.#specOf(order ? order.args.object : object);
    if (!spec || typeof (field ?? "") !== "string") return null;
    if (order) return Number.isSafeInteger(column) && column >= 0 ? { spec, order, column, id: id?.toString() } : null;
    const isPoint = (point) => Array.isArray(point) && point.length === dimOf(spec) && point.every(Number.isFinite);
    const { start, end, via = [] } = line ?? flux ?? {};
    if (spec.traits.roams) return typeof id === "bigint" || Number.isInteger(id) ? { spec, id, field } : null;
    if (!spec.traits.windows) return null;
    if (isPoint(start) && isPoint(end) && Array.isArray(via)) return { spec, line, flux };
    return isPoint(at) ? { spec, field, at } : null;
  }

  /** The record of just this point of a set. */
  #recordOf({ spec, id, field }) {
    const isOfIt = ({ object, view, args }) =>
      object === spec.name &&
      view === "values" &&
      `${args.ids?.data ?? args.ids}` === `${id}` &&
      args.field === (field ?? args.field);
    const order =
      id !== undefined && this.#orders.find((it) => it.kind === "record" && !it.isForgotten && isOfIt(it.args));
    return order ? { spec, order } : null;
  }

  #gaugesIn(plane) {
    return this.#gauges.slice(0, GAUGES_MAX).filter(({ spec }) => plane.suits(spec));
  }

  #gaugeShapes(plane) {
    const pointed = this.#gaugeAt(this.map.gestures.pixel);
    const shape = ({ at, text }) => ({
      points: [plane.flatPoint(at)],
      radius: 3,
      colour: INK,
      text: at === pointed?.at && clip(text, 40),
    });
    return this.#gaugesIn(plane).map(shape);
  }

  #gaugeAt(pixel) {
    const { camera, plane } = this.map;
    return pixel && this.#gaugesIn(plane).find(({ at }) => distance(camera.toScreen(plane.flatPoint(at)), pixel) < 7);
  }

  /**
   * `source` is {spec, id, field?} for a point, {spec, field, at} for a place, {spec, order, column?, id?} for a record, or
   * {spec, line} or {spec, flux} with that view's arguments.
   */
  add(source) {
    apart(source.order ? `“${source.order.name}”` : "A plot", () => this.#add(source));
  }

  #add(source) {
    const curve = source.order
      ? new Recorded(source, this.link)
      : source.line
        ? new Profile(source)
        : new Trace(source);
    if (!curve.name || this.#plots.some((plot) => !plot.isFrozen && plot.curve.key === curve.key)) return;
    if (this.#plots.length === COLOURS.length)
      return say(byId("plots-problem"), `There is room for ${COLOURS.length} plots. Close one to add another.`);
    const colour = COLOURS.find((each) => !this.#plots.some((plot) => plot.colour === each));
    const plot = new Plot(this.link, this.map, curve, colour, () => this.#remove(plot), this.onRecord);
    this.#plots.push(plot);
    plot.mark(this.#commands);
    this.#followOrders();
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

const placeWords = (point) => point.map((value) => number(value, 12)).join(", ");
const pathWords = (line) =>
  pathOf(line)
    .map((point) => `(${placeWords(point)})`)
    .join(" to ");

/** One value, step after step. A pair is [step, value, time?, isMissing?]. */
class Trace {
  across = { name: "step", whole: true };
  pairs = [];
  reply = null;
  restMs = REST_MS;
  #earlier = []; // The samples of earlier attempts, as [step, value, time, isMissing, attempt].
  #headline = {};
  #dropped = 0;
  #isSuccessor = false;
  #columns = 1;
  #hasMoved = false;
  #wasGone = false;
  #definition; // the newest that it reads
  #isRedefined = false;
  #lastAt = null; // where it was last seen

  constructor({ spec, id, at, field, flux }) {
    this.source = { object: spec.name, id, at, field: field || undefined, flux };
    const fluxName = flux?.x === DISCHARGE.x && flux.y === DISCHARGE.y ? "discharge" : "flux";
    field ||= flux ? fluxName : keepsSeries(spec) ? null : Object.keys(spec.fields)[0];
    Object.assign(this, { spec, id, field, flux, place: at && spec.is_row ? [at[0], 0] : at, at });
    this.key = flux ? encode(this.source) : this.name;
  }

  /** The view that would record it, with the texts of its arguments. */
  get recordable() {
    const { spec, id, place, flux } = this;
    const field = this.field ?? Object.keys(spec.fields)[0];
    if (id !== undefined)
      return field && ["values", { name: `${spec.name} ${id} ${field}`, field, ids: id, region: "" }];
    if (!flux) return place && ["probe", { name: `${field} at ${place.join(", ")}`, field, at: place.join(", ") }];
    const texts = Object.entries(flux).map(([name, value]) => [name, Array.isArray(value) ? encode(value) : value]);
    return ["flux", { name: field, ...Object.fromEntries(texts) }];
  }

  get name() {
    const { spec, id, field, place } = this;
    if (this.flux) return `${field === "flux" ? this.subject : field}, ${pathWords(this.flux)}`;
    if (place) return `${spec.name} ${field} at ${placeWords(place)}`;
    return field === undefined ? null : `${spec.name} ${id} ${magnitudeName(field ?? "", this.#columns)}`.trim();
  }

  get subject() {
    return this.flux && `flux of ${this.flux.x}, ${this.flux.y}`;
  }

  headline() {
    return this.#headline;
  }

  async update(link) {
    const { reply, at, pairs } = await this.#read(link);
    const [[step, value] = [reply.step], isMissing] = [pairs.at(-1), !pairs.length && reply.missing.length > 0];
    const text = pairs.length ? quantity(value, reply.result.unit) : isMissing ? "missing" : "nothing there";
    this.#headline = { text, step, isBad: !pairs.length };
    if (this.field && isMissing) pairs.push([step, NaN]);
    if (this.field) pairs[0]?.push(reply.time, isMissing);
    if (reply.attempt !== this.reply?.attempt) {
      // A resumed run takes its steps again.
      for (const pair of this.pairs) this.#earlier.push(Object.assign([...pair], { 4: this.reply.attempt }));
      this.pairs = [];
    }
    if (this.#isAnother(at, pairs)) {
      this.pairs = [];
      this.#earlier = [];
      this.#dropped = 0;
      this.#hasMoved = false;
      this.#isSuccessor = true;
    }
    // A command in a pause changes the step at which the run stands.
    if (this.field && pairs.length && pairs[0][0] === this.pairs.at(-1)?.[0]) this.pairs.pop();
    const last = this.pairs.at(-1)?.[0] ?? (this.#definition?.step ?? 0) - 1;
    const fresh = pairs.filter(([step]) => step > last);
    // A series holds only so many steps, so a fast run must be asked more often.
    const hurry = pairs.length > 1 && fresh.length > pairs.length / 2;
    this.restMs = Math.max(REST_MS / 8, Math.min(REST_MS, this.restMs * (hurry ? 0.5 : 1.1)));
    for (const pair of fresh) this.pairs.push(pair);
    const count = this.#earlier.length + this.pairs.length;
    if (count > SAMPLES_MAX) this.#drop(count - 0.9 * SAMPLES_MAX);
    [this.reply, this.at] = [reply, at ?? this.at];
    if (at?.length) this.#lastAt = at;
  }

  /** A name that has been defined anew is another quantity, whose samples are not to be mixed with the old one's. */
  followOrders(orders) {
    const definition = newestDefinition(orders, this.spec, ...(this.flux ? [this.flux.x, this.flux.y] : [this.field]));
    if (!definition || definition.index === this.#definition?.index) return;
    const count = this.pairs.length + this.#earlier.length;
    const since = (samples) => samples.filter(([step]) => step >= definition.step);
    [this.#definition, this.pairs, this.#earlier] = [definition, since(this.pairs), since(this.#earlier)];
    this.#isRedefined ||= this.pairs.length + this.#earlier.length < count;
  }

  #drop(count) {
    this.pairs.splice(0, count - this.#earlier.splice(0, count).length);
    this.#dropped += count;
  }

  /** What the plot doesn't show. */
  get note() {
    const notes = [
      this.#isSuccessor && "Begun again, for a new point with this id.",
      this.#isRedefined && `Begun again, as ${this.#definition.name} was defined anew.`,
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
    const { reply, field, flux, spec } = this;
    const samples = [...this.#earlier, ...this.pairs];
    const [unit, line] = [reply.result.unit, flux && pathWords(flux)];
    const name = field === "flux" && flux ? this.subject : magnitudeName(field ?? "value", this.#columns);
    const columns = [
      ["step", ([step]) => step],
      field && [withUnit("time", spec.time_unit), ([, , time]) => time],
      [withUnit(name, unit), ([, value, , isMissing]) => (isMissing ? null : value)],
      samples.some(([, , , isMissing]) => isMissing) && ["complete", ([, , , isMissing]) => !isMissing],
      flux && [withUnit("line", spec.unit), () => line],
      this.#earlier.length && ["attempt", ([, , , , attempt = reply.attempt]) => attempt],
      this.#dropped && ["earlier samples dropped", () => this.#dropped],
    ].filter(Boolean);
    const row = (i) => columns.map(([, cellOf]) => cellOf(samples[i]));
    return { headings: columns.map(([heading]) => heading), length: samples.length, row };
  }

  paths() {
    if (this.flux) return [pathOf(this.flux), arrowAcross(pathOf(this.flux))];
    return this.at?.length ? [[this.at]] : [];
  }

  async #read(link) {
    const { spec, id, field, place } = this;
    if (this.flux) {
      const reply = await link.query(spec.name, "flux", this.flux);
      return { reply, pairs: reply.missing.length ? [] : [[reply.step, ...numbersOf([reply.result.value])]] };
    }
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
  pairs = [];
  reply = null;
  restMs = REST_MS;

  constructor({ spec, line }) {
    const name = `${spec.name} ${line.field} along a line, ${pathWords(line)}`;
    Object.assign(this, {
      spec,
      line,
      name,
      source: { object: spec.name, line },
      key: encode([spec.name, line]),
      across: { name: "distance", unit: spec.unit },
    });
  }

  async update(link) {
    this.reply = await link.query(this.spec.name, "line", this.line);
    this.pairs = profileOf(this.reply.result);
  }

  headline() {
    return { text: this.note && "partly missing", step: this.reply.step, isBad: Boolean(this.note) };
  }

  get note() {
    return this.pairs.some(([, value]) => Number.isNaN(value)) ? shortfall(this.reply.missing) : "";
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
