// The search of the history, by person, field and place.

import { byId, say } from "./dom.js";
import { inputFor } from "./inputs.js";

const PLACE = { type: "region", default: null, choices: [] };

export class Search {
  filters = {}; // as History takes them
  #place = null; // the input, which is made anew for each object that the map shows
  #object = null;

  constructor(map, onChange) {
    Object.assign(this, { map, onChange });
    byId("search").oninput = () => this.#read();
    byId("search").onsubmit = (event) => event.preventDefault();
    byId("search").onreset = () => setTimeout(() => this.#read());
    map.annotators.push((plane) => (this.#offerPlace(), this.#place.shapes(plane)));
  }

  get isOn() {
    return Object.keys(this.filters).length > 0;
  }

  #offerPlace() {
    const { map } = this;
    if (map.spec.name === this.#object) return;
    const text = this.#place?.control.value ?? "";
    this.#object = map.spec.name;
    const { control, extras } = (this.#place = inputFor("place", PLACE, { spec: map.spec, map, sort: "search" }));
    Object.assign(control, { value: text, placeholder: "anywhere", ariaLabel: "Place", id: "by-place" });
    for (const button of extras.filter((it) => it.dataset.draws))
      button.ariaLabel = `Search in a ${button.dataset.draws}`;
    byId("place").replaceChildren(control, ...extras);
    if (text) this.#read();
  }

  /** While the place is unclear, the last search stays. */
  #read() {
    try {
      const region = this.#place?.read();
      const [user, field] = ["by-user", "by-field"].map((id) => byId(id).value.trim());
      const given = { user, field, region, object: typeof region === "string" && this.#object };
      this.filters = Object.fromEntries(Object.entries(given).filter(([, value]) => value));
      say(byId("search-problem"), "");
      this.onChange();
    } catch (error) {
      say(byId("search-problem"), this.map.gestures.drawing ? "" : error.message, "bad");
    }
  }
}
