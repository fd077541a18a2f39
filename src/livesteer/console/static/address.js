// The page's address says what is shown, so that it can be reloaded, bookmarked or sent to a colleague.
//
// It never holds a secret, and nothing in it can send a command. What can't be read in it is passed over.

import { LEVELS_MAX } from "./contours.js";
import { byId, say } from "./dom.js";
import { clip } from "./format.js";
import { goesBy } from "./orders.js";
import { encode, parse } from "./wire.js";

const WRITE_MS = 400; // Browsers limit how often an address may change.
const TEXTS = ["run", "object", "field", "track", "record", "axis", "outlines", "palette", "low", "high"];
const NUMBERS = ["step", "layer", "x", "y", "zoom"];
const FLAGS = ["when", "stretch", "bare"];

let written = "";

/** The view in the address, or null if it has none. */
export function viewInAddress() {
  const given = new URLSearchParams(location.hash.slice(1));
  if (!given.has("object")) return null;
  const numbers = NUMBERS.map((name) => [name, Number(given.get(name) || NaN)]);
  return Object.fromEntries([
    ...TEXTS.filter((name) => given.has(name)).map((name) => [name, given.get(name)]),
    ...numbers.filter(([name, value]) => (name === "step" ? Number.isSafeInteger : Number.isFinite)(value)),
    ...FLAGS.map((name) => [name, given.has(name)]),
    ["plots", listIn(given.get("plots"))],
    ["contours", listIn(`[${given.get("contours") ?? ""}]`, Number.isFinite)?.slice(0, LEVELS_MAX)],
  ]);
}

/** Says, until the next click, if the address is of another run, or names something that the run hasn't kept. */
export function checkAddress({ run, record, track, plots }, run_id, orders) {
  const named = [record, track, ...(plots ?? []).map((it) => it.record)].filter((it) => typeof it === "string");
  const lacking = named.filter((id) => !orders.some((order) => goesBy(order, id))).map((id) => `“${clip(id, 60)}”`);
  const problem =
    run && run !== run_id
      ? `The address was made for run ${clip(run, 60)}, and this is run ${run_id}.`
      : lacking.length && `The address names ${lacking.join(", ")}, which this run doesn't list.`;
  say(byId("address-problem"), problem || "");
  addEventListener("click", () => say(byId("address-problem"), ""), { once: true });
}

function listIn(text, isWanted = Boolean) {
  try {
    const list = parse(text ?? "");
    return Array.isArray(list) ? list.filter(isWanted) : null;
  } catch {
    return null;
  }
}

export function writeAddress(view) {
  const { plots, ...others } = view ?? {};
  const given = Object.entries({ ...others, plots: plots && encode(plots) });
  const fields = new URLSearchParams(given.filter(([, value]) => value || value === 0));
  const hash = String(fields) && `#${fields}`;
  if (hash !== location.hash) history.replaceState(null, "", location.pathname + hash);
  written = location.hash;
}

/** `viewOf` gives the view, or null while there is none. */
export function keepAddress(viewOf) {
  setInterval(() => {
    // An address that the user has just entered is not written over.
    const view = location.hash === written && viewOf();
    if (view) writeAddress(view);
  }, WRITE_MS);
}
