// One plot under the map. Its newest value has its step beside it, and its notes say why it may not be what it seems.

import { paintChart } from "./chart.js";
import { byId, make, say, sheet } from "./dom.js";
import { moment, sentences, shortfall } from "./format.js";
import { poll } from "./poll.js";
import { noted, saveButtons } from "./save.js";

export const REST_MS = 400;
const ADVICE = /; ask with last_kept.*/; // It is for programs, and a plot can't follow it.

export class Plot {
  isFrozen = false;
  #pointer = null;
  #picked = null;
  #past = null; // the reply of the recorded map that is shown
  #commands = [];
  #isRead = false;
  #failure = ""; // of the last update
  #paintAgainAt = 0; // A long series is painted less often than it is read.

  constructor(link, map, curve, colour, onClose, onRecord) {
    Object.assign(this, {
      link,
      map,
      curve,
      colour,
      canvas: make("canvas"),
      latest: make("output"),
      when: make("time"),
    });
    this.note = make("small", { hidden: true });
    const heading = (this.heading = make("b", { className: curve.line ? "wide" : "" }, curve.name));
    heading.style.color = colour;
    const close = make("button", { onclick: onClose, ariaLabel: `Close the plot of ${curve.name}` }, "×");
    const saves = saveButtons({
      name: () => curve.reply && `${curve.name} step ${curve.reply.step}`,
      table: () => noted(curve.table, curve.caution),
      ready: () => curve.ready?.().catch((error) => (say(byId("plots-problem"), `Not saved: ${error.message}`), false)),
      picture: () => {
        const { name, subject, reply, spec } = curve;
        const canvas = sheet();
        paintChart(canvas, this.#series);
        const lines = [name, subject, sentences(moment(reply, spec), shortfall(reply.missing), this.#notes)];
        return { rows: lines.filter(Boolean).map((line) => [line]), canvas };
      },
    });
    if (curve.recordable) {
      const title = "Have the run keep this at every step. Until then, only this page samples it.";
      const onclick = () => onRecord(curve.spec.name, ...curve.recordable);
      saves.unshift(make("button", { className: "steering", title, onclick }, "Record…"));
    }
    curve.control?.addEventListener("change", () => (this.poller.wake(), map.redraw()));
    const buttons = make("span", {}, ...saves);
    const parts = [heading, close, curve.control ?? "", this.latest, this.when, buttons, this.note];
    this.element = make("figure", {}, make("figcaption", {}, ...parts), this.canvas);
    const point = (x) => ((this.#pointer = x), this.#paint(), map.redraw());
    this.canvas.onpointermove = (event) => point(event.offsetX);
    this.canvas.onpointerleave = () => point(null);
    const onFailure = (error) => ((this.#failure = error.message.replace(ADVICE, "")), this.label());
    this.poller = poll(link, REST_MS, (feed) => this.#update(feed), onFailure);
    this.watcher = new ResizeObserver(() => this.#paint());
    this.watcher.observe(this.canvas);
  }

  /** Its object has gone. What it has gathered can still be read and saved. */
  freeze() {
    this.isFrozen = true;
    this.poller.stop();
    this.#paint();
    this.label();
  }

  /** Writes all of its words from its present state, so that none can replace another. */
  label() {
    const { curve, map } = this;
    if (map.past?.step !== this.#past?.step) ((this.#past = map.past), this.#paint());
    const failure = this.link.outage || this.#failure;
    const { text = "", step, isBad } = this.#isRead ? curve.headline(this.#past?.step) : {};
    const stopped = this.isFrozen ? `${curve.spec.name} was deleted` : failure && "not updating";
    const words = [stopped || text, step !== undefined && `step ${step}`].filter(Boolean);
    say(this.latest, words[0] ?? "", stopped || isBad ? "bad" : "");
    say(this.when, words[1] ?? "", "quiet");
    say(this.note, this.#notes, "warn");
    this.latest.title = sentences(failure, shortfall(curve.reply?.missing ?? []));
    if (this.heading.textContent !== curve.name) this.heading.textContent = curve.name;
    this.heading.title = sentences(curve.name, curve.subject);
  }

  /** Each command is {step, time, text, isPointed}. */
  mark(commands) {
    this.#commands = commands;
    this.#paint();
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

  get #notes() {
    const { curve, map } = this;
    const failure = !this.link.outage && !this.isFrozen && this.#failure;
    const isLiveBesideTrack = !curve.order && map.layers.choice.track;
    const isBesideAnother = !this.isFrozen && (curve.line ? !map.isLive : isLiveBesideTrack);
    return sentences(isBesideAnother && "Of the present, and not of the map shown", curve.caution, curve.note, failure);
  }

  async #update(feed) {
    feed.intervalMs = this.curve.restMs;
    await this.curve.update(feed);
    if (this.isFrozen) return REST_MS;
    [this.#isRead, this.#failure] = [true, ""];
    this.label();
    const ended = this.curve.reply?.ended;
    if (ended || performance.now() >= this.#paintAgainAt) this.#paint();
    return ended ? 10 * REST_MS : this.curve.restMs;
  }

  get #series() {
    const { pairs, across, gaps, reply, unit = reply?.result.unit } = this.curve;
    const events = this.#commands.map((command) => ({ ...command, place: command[across.name] ?? NaN }));
    return { pairs, across, gaps, unit, events, colour: this.colour, mark: this.#past?.[across.name] };
  }

  #paint() {
    const began = performance.now();
    this.#picked = paintChart(this.canvas, this.#series, this.#pointer);
    this.#paintAgainAt = began + 20 * (performance.now() - began);
  }
}
