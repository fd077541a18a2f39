// The panel that sends any declared command, or asks any view. Only the user changes what it would send.

import { Answer } from "./answer.js";
import { Conflicts, placeOf } from "./conflict.js";
import { byId, make, say } from "./dom.js";
import { Fates } from "./fates.js";
import { Form, viewKey } from "./form.js";
import { sentences } from "./format.js";
import { poll } from "./poll.js";
import { DISCHARGE } from "./results.js";
import { RunForm, runCommands } from "./runforms.js";
import { Sender } from "./sender.js";
import { encode } from "./wire.js";

const NOT_NUMBERS = ["layout", "rows", "totals"];
const PAUSE_MS = 600; // after a command, so that a second click or key press in haste sends nothing

export class Steer {
  #objects = [];
  #form = null;
  #fates = new Fates();
  #places = new Map();
  #drafts = new Map(); // how each command's form was left, by its signature: {regions, texts}
  #built = ""; // the declaration that the form was made from
  #turn = 0; // An answer is shown only if nothing has been changed or asked since its question.
  #paused = false;
  #values = null; // the reply whose values the form shows

  constructor(link, map, onApplied) {
    Object.assign(this, { link, map, answer: new Answer(map), conflicts: new Conflicts(link, map) });
    this.sender = new Sender(link, {
      begun: (name) => this.#fates.begin(name),
      noted: (text) => this.#fates.note(text),
      changed: () => this.#enable(),
      settled: () => (this.poller.wake(), onApplied()),
    });
    link.addEventListener("resumed", () => byId("fate").className === "bad" && this.#fates.forgetOwn());
    for (const type of ["up", "refused"]) link.addEventListener(type, () => this.#enable());
    byId("target").onchange = () => (this.#offerActions(), this.#choose());
    byId("action").onchange = () => this.#choose();
    byId("arguments").oninput = () => (this.#begin(), this.#edited());
    byId("arguments").addEventListener("focusin", () => this.#begin());
    byId("note").onfocus = byId("note").oninput = () => this.#begin();
    byId("override").onclick = () => this.#submit({ override: true });
    byId("steer").onsubmit = (event) => (event.preventDefault(), this.#submit());
    byId("steer").onkeydown = (event) => void (event.key === "Enter" && this.#enter(event));
    byId("send").onclick = (event) => void (event.detail > 1 && this.#form?.isCommand && event.preventDefault());
    byId("withdraw").onclick = () => this.sender.withdraw();
    byId("last-kept").onclick = () => this.#submit({ lastKept: true });
    byId("discharge").onclick = () => this.#measureDischarge();
    byId("levee").onclick = () => this.#drawLevee();
    map.annotators.push((plane) => this.#form?.shapes(plane) ?? []);
    this.poller = poll(link, 1000, () => this.#showValues());
  }

  /** The chosen object, action and inputs stay as they are, even if the object has gone. */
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
      if (!this.#form || this.#newForm()?.signature !== this.#form.signature) this.#build(texts);
    }
    this.#form?.follow(objects);
    this.#enable();
  }

  /** Shows a form, filled in with `texts`, for the user to send. With no `object`, the chosen one stays. */
  open(object, action, texts = {}) {
    if (object || !this.#spec) byId("target").value = object ?? this.#objects[0]?.name;
    this.#offerActions();
    byId("action").value = action;
    this.#choose(new Map(Object.entries(texts).map(([name, text]) => [name, String(text)])));
    this.#form?.remember(Object.keys(texts));
    this.#edited();
    byId("steer").scrollIntoView({ block: "nearest" });
    byId("steer").parentElement.animate({ background: ["#dcebfb", "white"] }, 900);
  }

  /** Carries on with the command that the page was sending when it was last loaded. */
  async resume() {
    const error = await this.sender.resume();
    if (error?.code === "conflict") this.conflicts.list(error.entries, this.#objects[0]?.time_unit);
  }

  /** Starts the form's drawing of a point or a line. Resolves to whether the user finished it. */
  draw(kind) {
    return byId("arguments").querySelector(`[data-draws=${kind}]`)?.onclick();
  }

  /** Sends one of the run's own commands at once. `tell` is told its fate. */
  sendToRun(command, args, tell) {
    return this.sender.send({ object: "", command, args }, this.#objects[0]?.time_unit, () => tell);
  }

  /** Shows a record's reply as an answer: its newest, or that at a step. */
  async showRecorded({ name, index }, step, caution) {
    this.#edited();
    const turn = this.#turn;
    try {
      const { reply, question, spec } = await this.link.ask("ReadRecorded", { name, order: index, at_step: step });
      if (turn !== this.#turn) return;
      spec.traits = this.link.session.traits[spec.kind];
      this.answer.show(spec, question.view, question.args, reply, sentences(`From the record “${name}”`, caution));
    } catch (error) {
      this.#fates.say(error.message, "bad");
    }
  }

  /** The form shows what flows. Unless the mesh has the usual fields of a flood, that is left to the user. */
  async #measureDischarge() {
    const { name, fields } = this.map.spec;
    const isUsual = ["depth", "u", "v"].every((field) => Object.hasOwn(fields, field));
    const typed = (axis) => this.#places.get(viewKey(name, "flux", axis)) ?? "";
    this.open(name, "views/flux", isUsual ? DISCHARGE : { x: typed("x"), y: typed("y") });
    const form = this.#form;
    if ((await this.draw("line")) && form === this.#form) this.#submit();
  }

  #drawLevee() {
    const { name, fields } = this.map.spec;
    this.open(name, "commands/write", { how: "max", ...(Object.hasOwn(fields, "bed") && { field: "bed" }) });
    this.draw("line")?.then((isDrawn) => isDrawn && byId("arguments").querySelector("[name=value]")?.focus());
  }

  get #spec() {
    return this.#objects.find((spec) => spec.name === byId("target").value);
  }

  #offerActions() {
    const spec = this.#spec;
    const views = Object.keys(spec?.views ?? {});
    const groups = [
      ["Commands", "commands", Object.keys(spec?.commands ?? {})],
      ["Views", "views", views],
      ["For the run", "run", spec ? Object.keys(runCommands(spec, this.link.status?.may_pause)) : []],
      ["Record a view", "record", views, "record "],
      [
        "Set an alarm",
        "alarm",
        views.filter((view) => spec.traits.spatial && !NOT_NUMBERS.includes(view)),
        "alarm on ",
      ],
    ];
    const group = ([label, kind, names, verb = ""]) =>
      make("optgroup", { label }, ...names.map((name) => new Option(verb + name, `${kind}/${name}`)));
    byId("action").replaceChildren(...groups.filter(([, , names]) => names.length).map(group));
    this.#built = encode(this.#spec);
  }

  #newForm() {
    const [, kind, name] = byId("action").value.match(/^(\w+)\/(.*)$/s) ?? [];
    const given = [this.#spec, kind, name, this.map, this.#places];
    if (["commands", "views"].includes(kind)) return new Form(...given);
    return kind ? new RunForm(...given, this.#objects) : null;
  }

  /** While Send is disabled, the browser would pass over this key with no word. */
  #enter(event) {
    if (event.repeat) event.preventDefault();
    else if (this.#form?.isCommand && this.sender.delayed && event.target.matches("input"))
      this.#fates.say("Not sent, as an earlier command was still waiting. Send this one after it.", "bad");
  }

  /** The user has chosen another form. */
  #choose(texts = null) {
    this.#values = null;
    this.conflicts.reset();
    this.#build(texts);
  }

  #begin() {
    const form = this.#form;
    this.conflicts.begin(form?.keeps ? this.#values : this.map.reply, form?.regions ?? [], [...this.#places.values()]);
  }

  #build(texts = null) {
    const left = this.#form;
    if (left instanceof Form && left.isCommand && left.regions.length)
      this.#drafts.set(left.signature, { regions: encode(left.regions), texts: left.texts });
    const form = (this.#form = this.#newForm());
    // A place comes back with what was to be done there, or a levee's line would return as a write of another field.
    const draft = this.#drafts.get(form?.signature);
    if (form && texts) form.texts = texts;
    else if (draft && draft.regions === encode(form.regions)) form.texts = draft.texts;
    byId("arguments").replaceChildren(...(form?.rows ?? []));
    byId("doc").textContent = (form?.declared.doc ?? "").split("\n\n")[0].replaceAll("`", "");
    byId("send").textContent = form?.isCommand ? "Send" : "Ask";
    byId("note").hidden = !form?.isCommand;
    this.map.gestures.cancel();
    this.#edited(Boolean(texts) || !this.#turn);
    this.#enable();
    this.poller.wake();
  }

  /** What was said of other input must not stand beside this. */
  #edited(keepsFate = false) {
    this.#turn++;
    this.answer.clear();
    byId("last-kept").hidden = byId("override").hidden = true;
    if (this.#forbidden) this.#fates.say("Your token may only watch.", "quiet");
    else if (!keepsFate) this.#fates.say("");
    const everywhere = this.#spec?.traits.roams ? `every ${this.#spec.traits.item}` : "the whole domain";
    say(byId("reach"), this.#form?.boundless ? `With no region, this goes to ${everywhere}.` : "", "warn");
    this.map.redraw();
  }

  get #forbidden() {
    return Boolean(this.#form?.isCommand && !this.link.session.can_steer);
  }

  #enable() {
    const held = this.#form?.isCommand && (this.sender.busy || this.#paused);
    byId("arguments").disabled = byId("note").disabled = this.#forbidden;
    byId("action").disabled = !this.#spec;
    byId("send").disabled = byId("override").disabled = !this.#form || !this.#spec || this.#forbidden || held;
    const { delayed, isWithdrawn } = this.sender;
    const signedOut = isWithdrawn
      ? " It won't be sent again, but the log may have it. Sign in here again to find out."
      : " It is sent if the same user signs in here again, or steers from another tab.";
    const when = this.link.isSignedOut ? signedOut : "";
    byId("unsent").hidden = !delayed;
    byId("unsent-words").textContent = delayed && `Not yet confirmed: ${delayed}.${when}`;
  }

  async #showValues() {
    const form = this.#form;
    if (!form?.keeps) return;
    const reply = await this.link.query(form.spec.name, "values");
    form.showValues(reply.result.value ?? {});
    if (form === this.#form) this.#values = reply;
  }

  async #submit({ lastKept = false, override = false } = {}) {
    if (byId("send").disabled) return;
    const [form, turn] = [this.#form, ++this.#turn];
    this.answer.clear();
    byId("last-kept").hidden = true;
    try {
      await (form.isCommand
        ? this.#command(form, override, override ? this.conflicts.listed : [])
        : this.#ask(form, form.read(), turn, lastKept));
    } catch (error) {
      const mayBeStopped = ["rank_died", "unavailable", "ended"].includes(error.code) && this.link.up;
      if (turn === this.#turn) byId("last-kept").hidden = form.isCommand || lastKept || !mayBeStopped;
      if (form.isCommand || turn === this.#turn) this.#fates.say(error.message, "bad");
    }
  }

  /** `overridden` are the indices of the entries that the user has seen, and chosen to override. */
  async #command(form, override, overridden = []) {
    this.#begin();
    const [{ texts, regions }, note, { conflicts }] = [form, byId("note").value, this];
    const call = form.call();
    const place = placeOf(call, form);
    // An alarm that had a basis would keep everybody else from its action's place.
    const guard = !call.object && call.command === "alarm" ? {} : conflicts.guard(place, regions);
    conflicts.hide();
    this.#paused = true;
    setTimeout(() => ((this.#paused = false), this.#enable()), PAUSE_MS);
    const error = await this.sender.send({ ...call, ...guard, note, override }, form.spec.time_unit);
    const isEdited = `${[...form.texts]}` !== `${[...texts]}`; // Then the next command has been begun already.
    if (!error && form.keeps) form.clear(texts);
    if (!error && byId("note").value === note) byId("note").value = "";
    if (form !== this.#form) return;
    if (error?.code === "conflict") conflicts.show(error, place, guard, isEdited, form.spec.time_unit);
    else if (!error && !isEdited) conflicts.reset(regions);
    else if (error?.message.startsWith("based_on")) conflicts.reset(regions); // A restore has dropped the basis.
    this.map.redraw();
    // A forcing that began after the basis is also a later write. `show` has moved the basis past it.
    const isOverridden = error?.entries?.length && error.entries.every(({ index }) => overridden.includes(index));
    if (isOverridden && !isEdited) await this.#command(form, true);
  }

  async #ask(form, args, turn, lastKept) {
    this.#fates.say("Asking…", "quiet");
    const [reply] = lastKept
      ? await this.link.queryAll([{ object: form.spec.name, view: form.name, args }], 10)
      : [await this.link.query(form.spec.name, form.name, args, 10)];
    if (turn !== this.#turn) return;
    const { spec, name } = form;
    this.#fates.forgetOwn();
    const note = lastKept ? "The last step that was kept" : this.map.isLive ? "" : "Not of the map that was shown";
    this.answer.show(spec, name, args, reply, note);
    if (form.isLine && !lastKept) this.map.onPick({ spec, [name]: args });
  }
}
