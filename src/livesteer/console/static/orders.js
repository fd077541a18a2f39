// What the run keeps under a name: definitions, tracks, records and alarms. A monitor is {index, kind, name, args, ...}.

import { EVERY_DIGIT, brief, number, quantity } from "./format.js";

const WITHOUT_SERIES = ["window", "layout", "rows", "totals"];
const NAMES = /`([^`]+)`|[\p{L}\p{N}_]+/gu;

/** A name can be used again, so its `address` also has its index. Its `id` is its name until it is forgotten. */
export function orderOf({ index, step, stopped_step, command: { name: kind, args, user, parts } }) {
  const { name } = args;
  return { index, step, stopped_step, kind, args, user, parts, name, id: name, address: `${name} #${index}` };
}

export const asForgotten = (order) => ({ ...order, id: order.address, isForgotten: true });

/** A typed address may have a bare name. Orders are listed so that the first to have a name is its newest. */
export const goesBy = (order, id) => order.address === id || order.name === id;

export const isRecordedMap = ({ kind, args }) =>
  kind === "record" && args.view === "window" && typeof args.args.field === "string";

/** Whether its values can be plotted against time. */
export const hasSeries = ({ kind, args }) => ["record", "alarm"].includes(kind) && !WITHOUT_SERIES.includes(args.view);

/** Of those that any of these fields or expressions names. */
export function newestDefinition(orders, spec, ...texts) {
  const namesIn = (text) => [text, ...Array.from(text.matchAll(NAMES), ([plain, quoted]) => quoted ?? plain)];
  const names = texts.filter((text) => typeof text === "string").flatMap(namesIn);
  const named = orders.filter((it) => it.kind === "define" && it.args.object === spec.name && names.includes(it.name));
  return named.sort((a, b) => a.index - b.index).at(-1);
}

/** The warning for a record whose field has been defined anew since it began, or "". */
export function outdatedWords(orders, spec, { index, args: { args } }) {
  const definition = newestDefinition(orders, spec, args.field, args.x, args.y, args.where);
  return definition?.index > index ? `By an earlier definition of ${definition.name}` : "";
}

export function trackWords({ args: { how, field } }, isWhen = false) {
  const words = { max: "greatest", min: "least", first: "first time that", duration: "time for which" }[how];
  return `${isWhen ? "time of " : ""}${words} ${field}`;
}

export function argumentWords(args, digits = EVERY_DIGIT) {
  const given = Object.entries(args).filter(([, value]) => value !== null);
  return given.map(([name, value]) => `${name}=${brief(value, digits)}`).join(" ");
}

/** What a monitor does. */
export function orderWords({ kind, args }, timeUnit) {
  if (kind === "define") return `= ${args.expression}`;
  if (kind === "track") return trackWords({ args });
  const { field, ...others } = args.args;
  const view = [`${args.object}.${args.view}`, field, argumentWords(others)].filter(Boolean).join(" ");
  const side = "above" in args ? "above" : "below";
  if (kind === "alarm") return `${side} ${number(args[side], EVERY_DIGIT)}: ${view}`;
  const apart = args.every_time ? quantity(args.every_time, timeUnit) : args.every > 1 ? `${args.every} steps` : "step";
  return `${view}, every ${apart}`;
}
