// Values against steps, for chosen points of a point set or places in a mesh.
//
// A point set that declares a view `series(id)` keeps every step itself. Anything else is sampled by the console,
// and drawn as dots, because what happened between them is unknown.

import { QUIET, RULE } from "./colours.js";
import { byId, make, say, surface } from "./dom.js";
import { limits, number, quantity, ticks } from "./format.js";
import { poll } from "./poll.js";
import { magnitudes } from "./scene.js";

const COLOURS = ["#1f5fa8", "#c2570c", "#17753f", "#8e3bb5"];
const SAMPLES_MAX = 4000;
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
      const { name, incarnation } = plot.source.spec;
      if (!objects.some((spec) => spec.name === name && spec.incarnation === incarnation)) this.#remove(plot);
    }
    const spec = objects.find((each) => each.kind === "points" && keepsSeries(each));
    if (this.#begun || !spec) return;
    const { result } = await this.link.query(spec.name, "layout", { limit: 3 });
    this.#begun = true;
    for (const id of result.value.id.data) this.add({ spec, id });
  }

  add(source) {
    const name = nameOf(source);
    if (!name || this.#plots.some((plot) => plot.name === name)) return;
    if (this.#plots.length === COLOURS.length) this.#remove(this.#plots[0]);
    const colour = COLOURS.find((each) => !this.#plots.some((plot) => plot.colour === each));
    const plot = new Plot(this.link, source, name, colour, () => this.#remove(plot));
    this.#plots.push(plot);
    byId("plots").append(plot.element);
  }

  #remove(plot) {
    this.#plots = this.#plots.filter((other) => other !== plot);
    plot.close();
    this.map.redraw();
  }
}

const keepsSeries = (spec) => Boolean(spec.views.series?.params.id);
const fieldOf = ({ spec, field }) => field || (keepsSeries(spec) ? null : Object.keys(spec.fields)[0]);

function nameOf(source) {
  const { spec, id, at } = source;
  if (at) return `${spec.name} ${source.field} at ${at.map((value) => number(value, 12)).join(", ")}`;
  return fieldOf(source) === undefined ? null : `${spec.name} ${id} ${fieldOf(source) ?? ""}`.trim();
}

/** Resolves to the reply, the position, and [step, value] pairs. */
async function read(link, source) {
  const { spec, id, at } = source;
  const field = fieldOf(source);
  if (at) {
    const reply = await link.query(spec.name, "probe", { field, at });
    return { reply, at, pairs: reply.result.mask ? [] : [[reply.step, Number(reply.result.value)]] };
  }
  if (field) {
    const reply = await link.query(spec.name, "values", { field, ids: [id] });
    const { value, positions } = reply.result;
    return { reply, at: [...positions.data], pairs: Array.from(magnitudes(value), (each) => [reply.step, each]) };
  }
  const reply = await link.query(spec.name, "series", { id });
  const { value, steps, position } = reply.result;
  return {
    reply,
    at: position,
    pairs: Array.from(steps?.data ?? [], (step, i) => [Number(step), Number(value.data[i])]),
  };
}

class Plot {
  #pairs = [];
  #attempt = 0;
  #restMs = REST_MS;
  #unit = "";
  #at = null;
  #pointer = null;

  constructor(link, source, name, colour, onClose) {
    Object.assign(this, { link, source, name, colour, canvas: make("canvas"), latest: make("output") });
    const heading = make("b", { title: name }, name);
    heading.style.color = colour;
    const close = make("button", { onclick: onClose, ariaLabel: `Close the plot of ${name}` }, "×");
    this.element = make("figure", {}, make("figcaption", {}, heading, this.latest, close), this.canvas);
    this.canvas.onpointermove = (event) => ((this.#pointer = event.offsetX), this.#paint());
    this.canvas.onpointerleave = () => ((this.#pointer = null), this.#paint());
    this.poller = poll(
      link,
      REST_MS,
      () => this.#update(),
      (error) => say(this.latest, error.message, "bad"),
    );
    this.watcher = new ResizeObserver(() => this.#paint());
    this.watcher.observe(this.canvas);
  }

  close() {
    this.poller.stop();
    this.watcher.disconnect();
    this.element.remove();
  }

  shapes(plane) {
    return this.#at?.length && plane.suits(this.source.spec)
      ? [{ points: [plane.flatPoint(this.#at)], colour: this.colour }]
      : [];
  }

  async #update() {
    const { reply, at, pairs } = await read(this.link, this.source);
    if (reply.attempt !== this.#attempt) this.#pairs = []; // A resumed run takes its steps again.
    const last = this.#pairs.at(-1)?.[0] ?? -1;
    const fresh = pairs.filter(([step]) => step > last);
    // A series holds only so many steps, so a fast run must be asked more often.
    const hurry = pairs.length > 1 && fresh.length > pairs.length / 2;
    this.#restMs = Math.max(REST_MS / 8, Math.min(REST_MS, this.#restMs * (hurry ? 0.5 : 1.1)));
    this.#pairs = [...this.#pairs, ...fresh].slice(-SAMPLES_MAX);
    [this.#attempt, this.#unit, this.#at] = [reply.attempt, reply.result.unit, at ?? this.#at];
    if (pairs.length) say(this.latest, quantity(pairs.at(-1)[1], this.#unit));
    else say(this.latest, reply.missing.length ? "missing" : "nothing there", "bad");
    this.#paint();
    return reply.ended ? 10 * REST_MS : this.#restMs;
  }

  #paint() {
    const { pen, width, height } = surface(this.canvas);
    const pairs = this.#pairs;
    if (!pairs.length) return;
    const [left, right, top, bottom] = [50, width - 14, 8, height - 20];
    const [first, last] = [pairs[0][0], Math.max(pairs.at(-1)[0], pairs[0][0] + 1)];
    const [low, high] = limits(pairs.map(([, value]) => value));
    const x = (step) => left + ((right - left) * (step - first)) / (last - first);
    const y = (value) => bottom - ((bottom - top) * (value - low)) / (high - low);
    const write = (text, at, textAlign, ...most) =>
      Object.assign(pen, { fillStyle: QUIET, textAlign, textBaseline: "middle" }).fillText(text, ...at, ...most);
    for (const [value, text] of ticks(low, high, 5)) {
      Object.assign(pen, { fillStyle: RULE }).fillRect(left, Math.round(y(value)), right - left, 1);
      write(text, [left - 5, y(value)], "right", left - 5);
    }
    write("step", [0, bottom + 13], "left");
    for (const [step, text] of ticks(first, last, (right - left) / 55, 1))
      write(text, [x(step), bottom + 13], "center");
    Object.assign(pen, { strokeStyle: this.colour, fillStyle: this.colour, lineWidth: 1.5, lineJoin: "round" });
    pen.beginPath();
    pairs.forEach(([step, value], i) => {
      if (pairs[i - 1]?.[0] === step - 1 && Number.isFinite(pairs[i - 1][1])) return pen.lineTo(x(step), y(value));
      pen.moveTo(x(step), y(value));
      if (pairs[i + 1]?.[0] !== step + 1) pen.fillRect(x(step) - 1.25, y(value) - 1.25, 2.5, 2.5);
    });
    pen.stroke();
    if (this.#pointer === null) return;
    const [step, value] = pairs.findLast(([each]) => x(each) <= this.#pointer) ?? pairs[0];
    pen.fillRect(x(step), top, 1, bottom - top);
    const side = x(step) > width / 2 ? -1 : 1;
    write(
      `step ${step}: ${quantity(value, this.#unit, 5)}`,
      [x(step) + 6 * side, top + 6],
      side < 0 ? "right" : "left",
    );
  }
}
