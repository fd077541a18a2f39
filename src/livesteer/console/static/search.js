// The search of the history, by person, field and place.

import { byId, say } from "./dom.js";
import { sentences } from "./format.js";
import { inputFor } from "./inputs.js";

const PLACE = { type: "region", default: null, choices: [] };

export class Search {
  filters = {}; // as History takes them
  #place = null; // the input, which is made anew for each object that the map shows
  #offered = ""; // the object and the regions that the input is for
  #objects = [];
  #users = new Set(); // whose commands the page has listed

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

  /** Why the search may not find what was meant, or "". */
  get hint() {
    const { user, field } = this.filters;
    const meant =
      user && !this.#users.has(user) && [...this.#users].find((it) => it.toLowerCase() === user.toLowerCase());
    const isComputed = field && this.#objects.some(({ fields }) => fields[field]?.derive);
    return sentences(
      meant && `Names are matched exactly; there is a user “${meant}”`,
      isComputed && `${field} is computed, so search for the fields that it is computed from, or for any`,
    );
  }

  setObjects(objects) {
    this.#objects = objects;
  }

  offerUsers(names) {
    const fresh = [...new Set(names)].filter((name) => !this.#users.has(name));
    for (const name of fresh) this.#users.add(name);
    byId("users").append(...fresh.map((name) => new Option(name)));
  }

  /** The objects whose named regions can be searched. If two have one name, the map's is meant. */
  get #owners() {
    return [this.map.spec, ...this.#objects];
  }

  #offerPlace() {
    const { map } = this;
    const regions = Object.assign({}, ...this.#owners.map((it) => it.regions).reverse());
    const offered = JSON.stringify([map.spec.name, Object.keys(regions)]);
    if (offered === this.#offered) return;
    const text = this.#place?.control.value ?? "";
    this.#offered = offered;
    const spec = { ...map.spec, regions };
    const { control, extras } = (this.#place = inputFor("place", PLACE, { spec, map, sort: "search" }));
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
      const owner = typeof region === "string" && this.#owners.find((it) => Object.hasOwn(it.regions, region));
      const given = { user, field, region, object: owner && owner.name };
      this.filters = Object.fromEntries(Object.entries(given).filter(([, value]) => value));
      say(byId("search-problem"), "");
      this.onChange();
    } catch (error) {
      say(byId("search-problem"), this.map.gestures.drawing ? "" : error.message, "bad");
    }
  }
}
