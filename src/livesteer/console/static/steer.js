// The panel that sends any declared command, or asks any view. Only the user changes what it would send.

import { Answer } from "./answer.js";
import { byId, make, say } from "./dom.js";
import { Fates } from "./fates.js";
import { Form } from "./form.js";
import { moment, shortfall } from "./format.js";
import { poll } from "./poll.js";
import { Sender } from "./sender.js";
import { encode } from "./wire.js";

const PAUSE_MS = 600; // after a command, so that a second click or key press in haste sends nothing

export class Steer {
  #objects = [];
  #form = null;
  #fates = new Fates();
  #places = new Map();
  #built = ""; // the declaration that the form was made from
  #turn = 0; // An answer is shown only if nothing has been changed or asked since its question.
  #paused = false;

  constructor(link, map, onApplied) {
    Object.assign(this, { link, map, answer: new Answer(map) });
    this.sender = new Sender(link, {
      begun: (name) => this.#fates.begin(name),
      noted: (text) => this.#fates.note(text),
      changed: () => this.#enable(),
      settled: () => (this.poller.wake(), onApplied()),
    });
    link.addEventListener("resumed", () => byId("fate").className === "bad" && this.#fates.forgetOwn());
    byId("target").onchange = () => (this.#offerActions(), this.#build());
    byId("action").onchange = () => this.#build();
    byId("arguments").oninput = () => this.#edited();
    byId("steer").onsubmit = (event) => (event.preventDefault(), this.#submit());
    byId("steer").onkeydown = (event) => void (event.repeat && event.key === "Enter" && event.preventDefault());
    byId("send").onclick = (event) => void (event.detail > 1 && this.#form?.isCommand && event.preventDefault());
    byId("withdraw").onclick = () => this.sender.withdraw();
    map.annotators.push((plane) => this.#form?.shapes(plane) ?? []);
    this.poller = poll(link, 1000, () => this.#showValues());
  }

  /** The chosen object, action and texts stay as they are, even if the object has gone. */
  setObjects(objects) {
    this.#objects = objects;
    const target = byId("target").value || this.map.spec?.name;
    const options = objects.map(({ name }) => new Option(name, name));
    if (target && !objects.some(({ name }) => name === target)) options.push(new Option(`${target} (deleted)`, target));
    byId("target").replaceChildren(...options);
    if (target) byId("target").value = target;
    if (this.#spec && encode(this.#spec) !== this.#built) {
      const [action, texts] = [byId("action").value, this.#form?.texts];
      this.#offerActions();
      if (action) byId("action").value = action;
      this.#build(texts);
    }
    this.#enable();
  }

  get #spec() {
    return this.#objects.find((spec) => spec.name === byId("target").value);
  }

  #offerActions() {
    const options = (kind) => Object.keys(this.#spec?.[kind] ?? {}).map((name) => new Option(name, `${kind}/${name}`));
    byId("action").replaceChildren(
      make("optgroup", { label: "Commands" }, ...options("commands")),
      make("optgroup", { label: "Views" }, ...options("views")),
    );
    this.#built = encode(this.#spec);
  }

  #build(texts = null) {
    const [, kind, name] = byId("action").value.match(/^(\w+)\/(.*)$/s) ?? [];
    const form = (this.#form = kind ? new Form(this.#spec, kind, name, this.map, this.#places) : null);
    if (form && texts) form.texts = texts;
    byId("arguments").replaceChildren(...(form?.rows ?? []));
    byId("doc").textContent = (form?.declared.doc ?? "").split("\n\n")[0];
    byId("send").textContent = form?.isCommand ? "Send" : "Ask";
    this.map.gestures.cancel();
    this.#edited(Boolean(texts) || !this.#turn);
    this.#enable();
    this.poller.wake();
  }

  /** What was said of other input must not stand beside this. */
  #edited(keepsFate = false) {
    this.#turn++;
    this.answer.clear();
    if (this.#forbidden) this.#fates.say("Your token may only watch.", "quiet");
    else if (!keepsFate) this.#fates.say("");
    const everywhere = this.#spec?.kind === "points" ? "every point" : "the whole domain";
    say(byId("reach"), this.#form?.boundless ? `With no region, this goes to ${everywhere}.` : "", "warn");
    this.map.redraw();
  }

  get #forbidden() {
    return Boolean(this.#form?.isCommand && !this.link.session.can_steer);
  }

  #enable() {
    const held = this.#form?.isCommand && (this.sender.busy || this.#paused);
    byId("arguments").disabled = this.#forbidden;
    byId("action").disabled = !this.#spec;
    byId("send").disabled = !this.#form || !this.#spec || this.#forbidden || held;
    byId("withdraw").hidden = !this.sender.delayed;
  }

  async #showValues() {
    const form = this.#form;
    if (form?.keeps) form.showValues((await this.link.query(form.spec.name, "values")).result.value ?? {});
  }

  async #submit() {
    if (byId("send").disabled) return;
    const [form, turn] = [this.#form, ++this.#turn];
    this.answer.clear();
    try {
      await (form.isCommand ? this.#command(form, form.read()) : this.#ask(form, form.read(), turn));
    } catch (error) {
      if (form.isCommand || turn === this.#turn) this.#fates.say(error.message, "bad");
    }
  }

  async #command(form, args) {
    const { texts } = form;
    this.#paused = true;
    setTimeout(() => ((this.#paused = false), this.#enable()), PAUSE_MS);
    if ((await this.sender.send(form.spec, form.name, args)) && form.keeps) form.clear(texts);
  }

  async #ask(form, args, turn) {
    this.#fates.say("Asking…", "quiet");
    const reply = await this.link.query(form.spec.name, form.name, args, 10);
    if (turn !== this.#turn) return;
    const { spec, name } = form;
    this.#fates.say(`${moment(reply, spec)}. ${shortfall(reply.missing)}`, reply.missing.length ? "bad" : "quiet");
    this.answer.show(spec, name, args, reply);
    if (form.isLine) this.map.onPick({ spec, line: args });
  }
}
