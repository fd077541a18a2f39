// The panel of what the run keeps, and the banner of alarms that have fired.
//
// Its buttons only fill in the form, so that every command is seen before it is sent.

import { apart, byId, make, say } from "./dom.js";
import { aheadWords, fate, isAhead, mayEnd, partWords } from "./entries.js";
import { clip, count, quantity } from "./format.js";
import { hasSeries, isRecordedMap, orderWords, outdatedWords } from "./orders.js";
import { dimOf } from "./plane.js";
import { poll } from "./poll.js";
import { followable } from "./runforms.js";

const ROWS_MAX = 50;
const NAMED_MAX = 3; // of the alarms in the banner
const MAP_SAMPLES = 10_000;
const MAP_APART_S = 2;
const SHORT = "has left out steps, as the budget was short; record less often, or raise the budget";
const NOUNS = { alarm: "alarm", track: "track", record: "record", define: "field" };

export class Kept {
  #objects = [];
  #orders = [];
  #alarms = []; // The log has them all, though a resumed run may have yet to come to some.
  #firings = new Map(); // by the alarm's index, for when it has been forgotten and is no longer listed
  #outcomes = new Map(); // of fired alarms' actions, by attempt and index, once the run has come to them
  #short = new Set(); // the indices of the records that have been seen to leave out steps
  #shown = "";

  constructor(link, map, plots, steer) {
    Object.assign(this, { link, map, plots, steer });
    const onFailure = (error) => say(byId("kept-problem"), `Alarms are not updating: ${error.message}`, "bad");
    this.poller = poll(link, 1000, () => this.#readAlarms(), onFailure);
    byId("kept-filter").oninput = () => this.#show();
    for (const button of document.querySelectorAll("[data-keep]"))
      button.onclick = () => this.#begin(button.dataset.keep);
  }

  setObjects(objects, orders) {
    this.#objects = objects;
    this.#orders = Object.keys(NOUNS).flatMap((kind) => orders.filter((order) => order.kind === kind));
    this.#orders.sort((a, b) => Boolean(a.isForgotten) - Boolean(b.isForgotten));
    byId("kept").className = "known";
    for (const button of byId("keeping").children) button.hidden = !this.#objectFor(button.dataset.keep);
    this.#show();
    this.poller.wake();
  }

  async #readAlarms() {
    const orders = this.#orders.filter(({ kind, isForgotten }) => kind === "alarm" && !isForgotten);
    const mayHaveAny = orders.length || this.link.status?.attempt > 1;
    const alarms = mayHaveAny ? (await this.link.ask("ListAlarms")).alarms : [];
    for (const alarm of alarms) if (alarm.index) alarm.outcome = await this.#outcomeOf(alarm.index);
    this.#alarms = alarms;
    for (const order of orders) {
      const alarm = this.#alarmOf(order);
      if (alarm) this.#firings.set(order.index, alarm.fired && alarm);
    }
    for (const index of this.link.status?.leaving_out ?? []) this.#short.add(index);
    this.plots.setFired(orders.filter((order) => this.#alarmOf(order)?.fired).map(({ index }) => index));
    say(byId("kept-problem"), "");
    this.#show();
  }

  /** The page must show a firing even while the log can't be read. */
  async #outcomeOf(index) {
    const { attempt, applied } = this.link.status;
    const key = `${attempt}/${index}`;
    if (this.#outcomes.has(key)) return this.#outcomes.get(key);
    const page = await this.link.ask("History", { after: index - 1, limit: 1, timeout_s: 1 }).catch(() => null);
    const outcome = page?.records[0]?.outcome;
    if (outcome && outcome.step !== null && index <= applied) this.#outcomes.set(key, outcome);
    return outcome;
  }

  #alarmOf({ kind, name, index, isForgotten }) {
    if (isForgotten) return this.#firings.get(index) || null;
    return kind === "alarm" ? this.#alarms.find((alarm) => alarm.name === name) : null;
  }

  #show() {
    const wanted = byId("kept-filter").value.toLowerCase();
    const orders = this.#orders.filter(({ name, user }) => `${name}\n${user}`.toLowerCase().includes(wanted));
    const rows = orders
      .slice(0, ROWS_MAX)
      .map((order) => apart(`“${order.name}”`, () => this.#row(order)) ?? make("li", { className: "bad" }, order.name));
    if (orders.length > ROWS_MAX) rows.push(make("li", { className: "quiet" }, `and ${orders.length - ROWS_MAX} more`));
    const shown = rows.map((row) => row.title + row.textContent).join();
    if (shown !== this.#shown) byId("kept").replaceChildren(...rows);
    this.#shown = shown;
    byId("kept-filter").hidden = !wanted && this.#orders.length <= ROWS_MAX;
    const { status } = this.link;
    const fired = this.#alarms.filter((alarm) => alarm.fired).sort((a, b) => b.step - a.step);
    const words = fired
      .slice(0, NAMED_MAX)
      .map((alarm) => `Alarm “${clip(alarm.name, 40)}” ${stateOf(alarm, status)}.`);
    if (fired.length > NAMED_MAX) words.push(`${fired.length - NAMED_MAX} more fired earlier.`);
    if (byId("alarms").textContent !== words.join(" ")) say(byId("alarms"), words.join(" "));
  }

  #row(order) {
    const { kind, name, args, index, user, step } = order;
    const [alarm, words] = [this.#alarmOf(order), clip(orderWords(order, this.#objects[0]?.time_unit), 300)];
    const forget = () => this.steer.open(null, "run/forget", { name });
    const reveal = () => apart(`“${name}”`, () => this.#reveal(order));
    const line = make(
      "div",
      {},
      make("span", { className: "kind" }, NOUNS[kind]),
      make("button", { className: "link name", onclick: reveal }, name),
      make("span", { className: "quiet words" }, words.replace(`${args.object}.`, "")),
      make("span", { className: "user" }, user),
      order.isForgotten
        ? make("span", { className: "quiet" }, "forgotten")
        : mayEnd(this.link.session, user)
          ? make("button", { className: "link steering", onclick: forget, ariaLabel: `Forget ${name}` }, "Forget…")
          : "",
    );
    const isStopped = (alarm ?? order).stopped_step != null;
    const tone = alarm?.fired || isStopped ? "bad" : alarm?.steps_missed ? "warn" : "good";
    const { status } = this.link;
    const state = [
      order.parts.length && ["quiet", clip(`then ${order.parts.map(partWords).join("; ")}`, 300)],
      (alarm || isStopped) && [tone, stateOf(alarm ?? order, status)],
      this.#short.has(index) && !isStopped && !order.isForgotten && ["warn", SHORT],
    ].flatMap((it) => (it ? [make("div", { className: it[0] }, it[1])] : []));
    return make(
      "li",
      { className: order.isForgotten ? "forgotten" : "", title: `#${index}, by ${user}, since step ${step}: ${words}` },
      line,
      ...state,
    );
  }

  #reveal(order) {
    const { kind, name, id, args } = order;
    if (kind === "define") this.map.show({ object: args.object, field: name });
    else if (kind === "track") this.map.show({ object: args.object, track: id });
    else if (isRecordedMap(order)) {
      const { field, axis = "z" } = args.args;
      this.map.show({ object: args.object, field, axis, record: id, step: order.step });
    } else if (hasSeries(order)) this.plots.addRecord(order);
    else
      this.steer.showRecorded(order, this.map.timeline.step, outdatedWords(this.#orders, { name: args.object }, order));
  }

  #objectFor(what) {
    if (what === "forcing") return this.#objects.find((spec) => followable(spec).length);
    return [this.map.spec, ...this.#objects].find((spec) =>
      ["alarm", "field"].includes(what) ? spec?.traits.spatial : spec?.traits.windows,
    );
  }

  #begin(what) {
    const { map, steer } = this;
    const spec = this.#objectFor(what);
    const open = (action, texts) => steer.open(spec.name, action, texts);
    if (what === "forcing") return open("run/follow");
    if (what === "field") return open("run/define");
    if (spec !== map.spec) map.show({ object: spec.name });
    const { field } = map.layers.choice;
    const named = (name) => ({ name: this.#freeName(name), field });
    const every = Math.max(1, Number((MAP_APART_S / (this.link.status?.step_s || 1)).toPrecision(1)) | 0);
    const condition = /[<>=]/.test(field) ? field : `${field} > 0.05`;
    if (what === "alarm") open("alarm/max", named(`${field} alarm`));
    if (what === "map") open("record/window", { ...named(`${field} map`), ...this.#window(), every });
    if (what === "peak") open("run/track", { ...named(`peak ${field}`), ...this.#window(), how: "max" });
    if (what === "arrival")
      open("run/track", { ...named("arrival"), ...this.#window(), how: "first", field: condition });
    if (what === "gauge") (open("record/probe", named(`${field} gauge`)), steer.draw("point"));
  }

  /** The arguments of a window of what is in sight, with square samples. */
  #window() {
    const { spec, camera, plane } = this.map;
    const box = camera.visible.map((edge) => Number(edge.toPrecision(9)));
    const [, , width, height] = camera.rectangle(box);
    const shape = [height / width, width / height].map((ratio) => Math.ceil(Math.sqrt(MAP_SAMPLES * ratio) / 10) * 10);
    const region = camera.zoom > 1 ? plane.box(spec, box).join(", ") : "";
    return { region, shape: shape.join(", "), ...(dimOf(spec) === 3 && { axis: plane.axis, offset: plane.offset }) };
  }

  #freeName(wish) {
    const taken = new Set(this.#orders.map(({ name }) => name));
    let name = wish;
    for (let n = 2; taken.has(name); n++) name = `${wish} ${n}`;
    return name;
  }
}

function stateOf({ fired, step, value, unit, steps_missed, problem, index, outcome, stopped_step }, status) {
  if (!fired && stopped_step != null) return `stopped at step ${stopped_step}, since it cost too much for the budget`;
  const missed = steps_missed ? `; ${count(steps_missed, "step")} could not be tested${problem && `: ${problem}`}` : "";
  if (!fired) return `armed${status.state === "paused" ? ", and next tested when the run goes on" : ""}${missed}`;
  const { text, tone, detail } = fate(outcome);
  const action = index ? `, and sent #${index}: ${text}${tone === "bad" ? `: ${clip(detail, 200)}` : ""}` : "";
  return `fired at step ${step}, with ${quantity(value, unit, 6)}${action}${missed}${isAhead(step, status) ? `. ${aheadWords()}` : ""}`;
}
