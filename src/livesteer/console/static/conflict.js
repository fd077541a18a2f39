// What a form's command is based on, and who got there first if the log refuses it.
//
// The basis is the reply that the page showed when the user began on the form. Later replies don't move it, since typed
// text hides a parameter's value, and nobody watches the map while typing. A conflict that is shown moves it, but only
// for the same place: the log has said nothing of what was written elsewhere.

import { byId, make } from "./dom.js";
import { outlines, regionsIn, rowElement, rowsOf } from "./entries.js";
import { clip } from "./format.js";
import { encode } from "./wire.js";

const OVERRIDE = "; give override";

const isOfForcing = ({ message }) => message.includes(OVERRIDE);
const usersOf = ({ entries }) => clip([...new Set(entries.map(({ command }) => command.user))].join(", "), 80);

/** Calls with the same write to the same parameters, or differ only in their `value`. */
export const placeOf = ({ args }, form) => encode(form.keeps ? Object.keys(args) : { ...args, value: null });

export function conflictWords(error) {
  const indices = error.entries.map(({ index }) => `#${index}`).join(", ");
  const first = error.entries.length ? `${usersOf(error)} got there first, with ${indices}` : error.message;
  return `Not applied: ${isOfForcing(error) ? error.message.split(OVERRIDE)[0] : first}`;
}

export class Conflicts {
  #basis = null; // {index, attempt}
  #moved = null; // {index, attempt, place}, after a conflict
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

  /** Keeps the basis, if there is one. With no `reply` in sight, it takes the status. */
  begin(reply) {
    const { applied: index = 0, attempt = 0 } = this.link.status ?? {};
    this.#basis ??= reply ?? { index, attempt };
  }

  /** Part of a Submit. A user's own commands, from any tab or script, are never in their way. */
  guard(place) {
    const { index, attempt } = this.#moved?.place === place ? this.#moved : this.#basis;
    return { based_on: index, based_on_attempt: attempt, overlooks_own: true };
  }

  reset() {
    this.#basis = this.#moved = null;
    this.hide();
  }

  hide() {
    this.#entries = [];
    byId("conflict").hidden = byId("override").hidden = true;
  }

  /** If the form `isEdited` since, Override would send another command than the one that was refused. */
  show(error, place, isEdited, timeUnit) {
    const [entries, isForced] = [(this.#entries = error.entries), isOfForcing(error)];
    const { attempt } = this.link.status;
    if (!isForced && entries.length) this.#moved = { index: entries.at(-1).index, attempt, place };
    const rows = [...rowsOf(entries).values()];
    const list = make("ol", {}, ...rows.map((row) => rowElement(row, timeUnit, this.link.status)));
    for (const waiting of list.querySelectorAll(".end.warn")) waiting.remove(); // This list doesn't follow outcomes.
    const advice = isForced ? [] : [make("p", {}, "Look again. If you then press Send, yours goes on top.")];
    byId("conflict").replaceChildren(list, ...advice);
    byId("conflict").hidden = false;
    byId("override").hidden = !isForced || isEdited;
    byId("override").textContent = `Override, and end the forcing of ${usersOf(error)}`;
  }
}
