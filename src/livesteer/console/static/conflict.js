// What a form's command is based on, and who got there first if the log refuses it.
//
// The basis is the reply that the page showed when the user began on the form. Later replies don't move it, since typed
// text hides a parameter's value, and nobody watches the map while typing. A conflict that is shown moves it, but only
// for the same place: the log has said nothing of what was written elsewhere. A region that stays filled in from one
// form to the next keeps its basis.

import { byId, make } from "./dom.js";
import { outlines, regionsIn, rowElement, rowsOf } from "./entries.js";
import { clip } from "./format.js";
import { encode } from "./wire.js";

const OVERRIDE = "; give override";
const ENTRIES_MAX = 16; // that a refusal names
const ON_TOP = "Look again. If you then press Send, yours goes on top.";
const MAY_BE_MORE = `These are the oldest ${ENTRIES_MAX}. If there are later ones, Send shows you those first.`;

const takesOverride = ({ message }) => message.includes(OVERRIDE);
const usersOf = ({ entries }) => clip([...new Set(entries.map(({ command }) => command.user))].join(", "), 80);
const isOlder = (a, b) => a.index < b.index || (a.index === b.index && a.attempt === b.attempt && a.step < b.step);
const older = (a, b) => (b && (!a || isOlder(b, a)) ? b : a);

/** Calls with the same write to the same parameters, or differ only in their `value`. */
export const placeOf = ({ args }, form) => encode(form.keeps ? Object.keys(args) : { ...args, value: null });

export function conflictWords(error) {
  const indices = error.entries.map(({ index }) => `#${index}`).join(", ");
  const first = error.entries.length ? `${usersOf(error)} got there first, with ${indices}` : error.message;
  return `Not applied: ${takesOverride(error) ? error.message.split(OVERRIDE)[0] : first}`;
}

export class Conflicts {
  #basis = null; // {index, attempt, step, time}
  #moved = null; // the same and a `place`, after a conflict
  #ofRegions = new Map(); // the basis with which each region or point was filled in, by its text
  #entries = [];

  constructor(link, map) {
    this.link = link;
    map.annotators.push((plane) =>
      this.#entries.flatMap(({ index, command }) =>
        outlines(regionsIn(command), plane, map.spec, {
          colour: "#ffb020",
          text: `#${index} ${clip(command.user, 20)}`,
        }),
      ),
    );
  }

  /**
   * Keeps the basis, unless the `reply` in sight is older. With none, it takes the status.
   * The form has these `regions`, and others may be `remembered` for other forms.
   */
  begin(reply, regions, remembered) {
    const { index, attempt = 0, step, time } = reply ?? { ...this.link.status, index: this.link.status?.applied ?? 0 };
    const basis = older(this.#basis, { index, attempt, step, time });
    if (basis !== this.#basis) [this.#basis, this.#moved] = [basis, null];
    for (const text of this.#ofRegions.keys()) if (!remembered.includes(text)) this.#ofRegions.delete(text);
    for (const text of regions) this.#ofRegions.set(text, older(this.#ofRegions.get(text), basis));
  }

  /** Part of a Submit. A user's own commands, from a script or any tab at this address, are never in their way. */
  guard(place, regions) {
    const first = regions.map((text) => this.#ofRegions.get(text)).reduce(older, this.#basis);
    const { index, attempt, step, time } = this.#moved?.place === place ? this.#moved : first;
    const moment = { based_on_attempt: attempt, based_on_step: step, based_on_time: time };
    return { based_on: index, ...moment, overlooks_own: true };
  }

  /** The next input takes a new basis, and so do these regions. */
  reset(regions = []) {
    for (const text of regions) this.#ofRegions.delete(text);
    this.#basis = this.#moved = null;
    this.hide();
  }

  /** The indices of the entries that are listed. */
  get listed() {
    return this.#entries.map(({ index }) => index);
  }

  hide() {
    this.#entries = [];
    byId("conflict").hidden = byId("override").hidden = true;
  }

  /** Shows the entries that were in a command's way. */
  list(entries, timeUnit) {
    const rows = [...rowsOf((this.#entries = entries)).values()];
    const list = make("ol", {}, ...rows.map((row) => rowElement(row, timeUnit, this.link.status)));
    for (const waiting of list.querySelectorAll(".end.warn")) waiting.remove(); // This list doesn't follow outcomes.
    byId("conflict").replaceChildren(list);
    byId("conflict").hidden = false;
  }

  /** If the form `isEdited` since, Override would send another command than the one that was refused. */
  show(error, place, guard, isEdited, timeUnit) {
    const [entries, isForced] = [error.entries, takesOverride(error)];
    if (!isForced && entries.length) {
      // Entries that the basis shows are in the way only if they have acted since its step.
      const [last, { status }] = [entries.at(-1).index, this.link];
      const { step, time } = last > guard.based_on ? { step: guard.based_on_step, time: guard.based_on_time } : status;
      this.#moved = { index: Math.max(last, guard.based_on), attempt: status.attempt, step, time, place };
    }
    this.list(entries, timeUnit);
    if (!isForced) byId("conflict").append(make("p", {}, entries.length < ENTRIES_MAX ? ON_TOP : MAY_BE_MORE));
    byId("override").hidden = !isForced || isEdited;
    const isOfForcing = entries[0]?.command.name === "follow";
    const effect = isOfForcing ? `end the forcing of ${usersOf(error)}` : "let the later write stand";
    byId("override").textContent = `Override, and ${effect}`;
  }
}
