// Choosing a field by name, or typing an expression in its place.

import { make } from "./dom.js";

/** The last option of `select` is "an expression…", which shows the input `typed`. */
export class FieldChoice {
  #other = new Option("an expression…", "");

  constructor(select, typed = make("input")) {
    Object.assign(this, { select, typed });
    Object.assign(typed, { hidden: true, autocomplete: "off", spellcheck: false, ariaLabel: "Expression" });
    select.addEventListener("input", () => {
      typed.hidden = !this.#other.selected;
      if (!typed.hidden) typed.focus();
    });
  }

  /** `items` are options or groups of them. The example is made from the `fields`. The text stays as it is. */
  offer(items, fields) {
    const { text, isTyped } = this;
    const isField = [...this.select.selectedOptions].some((option) => !option.track);
    this.select.replaceChildren(...items, this.#other);
    if (isTyped) this.pick(this.#other);
    else if (isField) this.text = text;
    const [a, b = a] = fields.filter((name) => /^[a-z_]\w*$/i.test(name)).toReversed();
    this.typed.placeholder = a ? `such as ${a} * ${b}` : "";
  }

  get isTyped() {
    return !this.typed.hidden;
  }

  get text() {
    return this.#other.selected ? this.typed.value.trim() : this.select.value;
  }

  set text(text) {
    const offered = [...this.select.options].find((it) => it.value === text && !it.track);
    if (!offered) this.typed.value = text;
    this.pick(offered ?? this.#other);
  }

  pick(option) {
    option.selected = true;
    this.typed.hidden = option !== this.#other;
  }
}
