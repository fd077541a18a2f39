// The choice of what the map shows: a field, an expression, or what a track has kept.

import { byId, make } from "./dom.js";
import { FieldChoice } from "./expression.js";
import { clip } from "./format.js";
import { goesBy, isRecordedMap, trackWords } from "./orders.js";

export const firstField = (spec) => (Object.hasOwn(spec.fields, "depth") ? "depth" : Object.keys(spec.fields)[0]);

export class Layers {
  choice = { field: "" }; // or {field, track, isWhen}, where `track` is a monitor
  #control = new FieldChoice(byId("field"), byId("expression"));
  #spec = null;
  #offered = "";
  #lastFields = new Map(); // what was shown of each object, by its name

  constructor(onChange) {
    byId("field").onchange = byId("expression").onchange = () => {
      const [{ track, isWhen }] = byId("field").selectedOptions;
      if (!this.#control.text) return;
      this.choice = track ? { field: track.args.field, track, isWhen } : { field: this.#control.text };
      onChange();
    };
  }

  /** Returns whether the choice had to change. */
  offer(spec, orders) {
    const own = orders.filter(({ args }) => args.object === spec?.name);
    const fields = Object.keys(spec?.fields ?? {});
    const names = [
      ...new Set([
        ...fields,
        ...own.filter((order) => isRecordedMap(order) && !order.isForgotten).map(({ args }) => args.args.field),
      ]),
    ];
    const tracks = own.filter(({ kind }) => kind === "track");
    const offered = JSON.stringify([spec?.name, names, tracks.map(({ index, id }) => [index, id])]);
    if (offered === this.#offered) return false;
    const [old, before] = [this.#spec, this.choice];
    this.#spec = spec;
    this.#offered = offered;
    const kept = tracks.length ? [make("optgroup", { label: "Over time" }, ...tracks.flatMap(optionsOf))] : [];
    const isBeingTyped = this.#control.isTyped && old?.name === spec?.name;
    this.#control.offer([...names.map((name) => new Option(name, name)), ...kept], fields);
    if (old && !before.track) this.#lastFields.set(old.name, before.field);
    const returnsTo = old?.name !== spec?.name && this.#lastFields.get(spec?.name);
    const isLost = old?.name !== spec?.name || Object.hasOwn(old?.fields ?? {}, before.field);
    const field = returnsTo || (isLost && !fields.includes(before.field) ? "" : before.field);
    const track = tracks.find(({ index }) => index === before.track?.index);
    if (isBeingTyped && (before.track ? track : field === before.field)) return false;
    this.choose({ field, track: track?.id, isWhen: before.isWhen });
    return this.choice.field !== before.field || this.choice.track?.index !== before.track?.index;
  }

  /** `track` is an id. If the run has no such track, the field is shown. */
  choose({ field, track, isWhen = false }) {
    const option = [...byId("field").options].find((it) => it.track && goesBy(it.track, track) && it.isWhen === isWhen);
    if (option) {
      this.#control.pick(option);
      this.choice = { field: option.track.args.field, track: option.track, isWhen };
    } else {
      this.choice = { field: field || (this.#spec && firstField(this.#spec)) || "" };
      this.#control.text = this.choice.field;
    }
  }
}

function optionsOf(track) {
  return (["max", "min"].includes(track.args.how) ? [false, true] : [false]).map((isWhen) => {
    const option = new Option(clip(`${trackWords(track, isWhen)} (${track.id})`, 80));
    return Object.assign(option, { value: `${isWhen ? "when" : "track"}/${track.id}`, track, isWhen });
  });
}
