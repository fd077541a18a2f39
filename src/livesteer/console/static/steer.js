// The form for any declared command or view, made from its parameters.

import { byId, describe, make, offer, say } from "./dom.js";
import { brief, shortfall } from "./format.js";
import { fate } from "./history.js";
import { inputFor } from "./inputs.js";
import { poll } from "./poll.js";
import { outcomeOf, submit } from "./submit.js";
import { encode } from "./wire.js";

export class Steer {
  #objects = [];
  #chosen = null; // {spec, name, isCommand, keeps}
  #inputs = new Map();
  #sending = false; // Until a command is logged no other is sent, which keeps them in order.
  #turn = 0; // Only the latest request may write under the form.
  #built = "";

  constructor(link, map, onApplied) {
    Object.assign(this, { link, map, onApplied });
    byId("target").onchange = () => this.#offerActions();
    byId("action").onchange = () => this.#build();
    byId("steer").onsubmit = (event) => (event.preventDefault(), this.#send());
    map.annotators.push((plane) => [...this.#inputs.values()].flatMap((input) => input.shapes?.(plane) ?? []));
    this.poller = poll(link, 1000, () => this.#showValues());
  }

  setObjects(objects) {
    this.#objects = objects;
    const first = !byId("target").value;
    offer(
      byId("target"),
      objects.map((spec) => spec.name),
    );
    if (first && this.map.spec) byId("target").value = this.map.spec.name;
    if (encode(this.#spec) !== this.#built) this.#offerActions();
  }

  get #spec() {
    return this.#objects.find((spec) => spec.name === byId("target").value);
  }

  #offerActions() {
    const spec = this.#spec;
    this.#built = encode(spec);
    const group = (label, kind) =>
      make(
        "optgroup",
        { label },
        ...Object.keys(spec?.[kind] ?? {}).map((name) => new Option(name, `${kind}/${name}`)),
      );
    byId("action").replaceChildren(group("Commands", "commands"), group("Views", "views"));
    this.#build();
  }

  #build() {
    const spec = this.#spec;
    const [, kind, name] = byId("action").value.match(/^(\w+)\/(.*)$/s) ?? [];
    const declared = spec?.[kind]?.[name];
    const isCommand = kind === "commands";
    const keeps = isCommand && declared.stock && spec.kind === "parameters";
    this.#chosen = declared && { spec, name, isCommand, keeps };
    const context = { spec, map: this.map, keeps, writes: declared?.stock };
    const params = Object.entries(declared?.params ?? {});
    this.#inputs = new Map(params.map(([key, param]) => [key, inputFor(key, param, context)]));
    byId("arguments").replaceChildren(
      ...params.flatMap(([key, param], i) => this.#row(key, param, `argument-${i}`, declared.stock)),
    );
    byId("doc").textContent = (declared?.doc ?? "").split("\n\n")[0];
    byId("send").textContent = isCommand ? "Send" : "Ask";
    this.#turn++;
    byId("answer").replaceChildren();
    this.#enable();
    if (!this.#sending) say(byId("fate"), this.#forbidden ? "Your token may only watch." : "", "quiet");
    this.map.gestures.cancel();
    this.poller.wake();
  }

  #row(name, param, id, stock) {
    const { control, extras = [] } = this.#inputs.get(name);
    Object.assign(control, { id, name, title: param.doc });
    const unit = make("span", { className: "quiet", hidden: !param.unit }, param.unit);
    const field = this.#inputs.get("field")?.control;
    if (stock && field && ["value", "values"].includes(name)) {
      field.onchange = () => say(unit, this.#chosen.spec.fields[field.value]?.unit ?? "", "quiet");
      field.onchange();
    }
    return [
      make("label", { htmlFor: id, title: param.doc }, name),
      make("div", { className: "pair" }, control, unit, ...extras),
    ];
  }

  get #forbidden() {
    return this.#chosen?.isCommand && !this.link.session.can_steer;
  }

  #enable() {
    byId("arguments").disabled = this.#forbidden;
    byId("send").disabled = !this.#chosen || this.#forbidden || this.#sending;
  }

  /** A parameter's present value is its input's placeholder. Only those that are filled in are sent. */
  async #showValues() {
    const [chosen, inputs] = [this.#chosen, this.#inputs];
    if (!chosen?.keeps) return;
    const { result } = await this.link.query(chosen.spec.name, "values");
    for (const [name, value] of Object.entries(result.value ?? {})) {
      const { control } = inputs.get(name);
      if (control.options) control.options[0].text = `now ${brief(value)}`;
      else control.placeholder = `now ${brief(value)}`;
    }
  }

  async #send() {
    const turn = ++this.#turn;
    const report = (text, tone) => turn === this.#turn && say(byId("fate"), text, tone);
    byId("answer").replaceChildren();
    try {
      const given = [...this.#inputs].map(([name, input]) => [name, input.read()]);
      const args = Object.fromEntries(given.filter(([, value]) => value !== undefined));
      report("Sending…", "quiet");
      await (this.#chosen.isCommand ? this.#command(args, report) : this.#ask(args, report));
    } catch (error) {
      say(byId("fate"), error.message, "bad");
    }
  }

  async #command(args, report) {
    const [{ spec, name, keeps }, inputs] = [this.#chosen, this.#inputs];
    let index;
    try {
      this.#sending = true;
      this.#enable();
      const onDelay = (error) =>
        say(byId("fate"), `Still trying, as ${error.message}. It will apply at most once.`, "warn");
      index = await submit(this.link, spec, name, args, onDelay);
    } finally {
      this.#sending = false;
      this.#enable();
    }
    if (keeps) for (const { control } of inputs.values()) control.value = "";
    say(byId("fate"), `#${index} logged`, "quiet");
    const outcome = await outcomeOf(this.link, index);
    const { text, tone, detail } = fate(outcome);
    report(`#${index} ${text}${detail && `: ${detail}`}`, tone);
    this.poller.wake();
    this.onApplied();
  }

  async #ask(args, report) {
    const turn = this.#turn;
    const { step, result, missing } = await this.link.query(this.#chosen.spec.name, this.#chosen.name, args, 10);
    if (turn !== this.#turn) return;
    report(`Step ${step}. ${shortfall(missing)}`, missing.length ? "bad" : "quiet");
    describe(
      byId("answer"),
      Object.entries(result).map(([name, value]) => [name, brief(value)]),
    );
  }
}
