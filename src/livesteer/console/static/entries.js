// An entry of the log in words, as a row of a list, and as outlines on the map.
//
// A row is {own, action}: the entry's record, and for a schedule that of its action.

import { apart, make } from "./dom.js";
import { EVERY_DIGIT, count, quantity, rankList } from "./format.js";
import { catchingUp, repeater } from "./health.js";
import { outline } from "./inputs.js";
import { argumentWords, orderWords } from "./orders.js";
import { encode } from "./wire.js";

const MONITORS = ["define", "track", "record", "alarm"];
const TONES = { applied: "good", scheduled: "warn", cancelled: "quiet" };
const WORDS = { missed: "touched nothing", partial: "applied only in part", not_applied: "not applied" };
const OWNER = "owner";

let declared = []; // the run's objects

export const declare = (objects) => (declared = objects);

export const aheadWords = () => `The ${repeater()} has yet to reach that step`;

/** Whether a step in the log is one that only an earlier attempt has reached. */
export const isAhead = (step, status) => step > status?.step && Boolean(catchingUp(status));

/** Whether the session may cancel or forget what this user began. */
export const mayEnd = (session, user) => [user, OWNER].includes(session.user);

export const objectOf = (key) => key.replace(/#\d+$/, "");

export const outcomeOf = ({ own, action }) => action?.outcome ?? own.outcome;

/** The commands to objects that an entry carries out. An alarm's belong to its firing. */
export const writesOf = (command) =>
  command.key ? [command] : command.name === "alarm" ? [] : command.parts.flatMap(writesOf);

export const regionsIn = ({ args, parts }) =>
  [args.region, args.args?.region, ...parts.flatMap(regionsIn)].filter((it) => Array.isArray(it) || it?.coordinates);

/** The shapes of these regions on the map. The first bears the `text`. */
export function outlines(regions, plane, { domain }, { text, ...style } = {}) {
  const shapes = regions.flatMap((region) => outline(region, "region", plane, domain));
  return shapes.map((shape, i) => ({ ...shape, ...style, text: !i && text }));
}

export function fate(outcome, timeUnit) {
  if (!outcome) return { text: "waiting", clock: "", tone: "warn", detail: "" };
  const { status, step, time, pieces, ranks, error, part, changed } = outcome;
  const isGroupsMiss = status === "missed" && (pieces || part); // Its other commands have applied.
  const text = `${isGroupsMiss ? "ran with a miss" : (WORDS[status] ?? status)}${step === null ? "" : ` at step ${step}`}`;
  const [clock, tone] = [time === null ? "" : `time ${quantity(time, timeUnit, 6)}`, TONES[status] ?? "bad"];
  if (tone !== "bad") return { text, clock, tone, detail: pieces ? count(pieces, "piece") : "" };
  const where = ranks.length ? ` (${rankList(ranks)})` : "";
  const left = changed?.length ? `. It left changes in ${changed.join(", ")}` : "";
  return { text, clock, tone, detail: `${error}${where}${left}` };
}

/** The row, among these, of the write that ended a forcing before its series did. */
export function overriderOf(row, rows) {
  const [{ index, command }, began] = [row.own, outcomeOf(row)];
  if (command.key || command.name !== "follow" || began?.status !== "applied") return null;
  const [{ key, args }] = command.parts;
  const [parameter] = Object.keys(args);
  const { times, until = (times?.data ?? times)?.at(-1) ?? Infinity } = command.args;
  const cancels = ({ key, name, args }) => !key && name === "cancel" && args.index === index;
  const sets = (write) => write.key === key && write.stock && Object.hasOwn(write.args, parameter);
  const inTurn = (a, b) => outcomeOf(a).step - outcomeOf(b).step || a.own.index - b.own.index;
  const [first] = rows
    .filter((it) => outcomeOf(it)?.status === "applied" && inTurn(it, row) > 0 && outcomeOf(it).time < until)
    .filter(({ own }) => cancels(own.command) || writesOf(own.command).some(sets))
    .sort(inTurn);
  return first && !cancels(first.own.command) ? first : null;
}

const isFiring = ({ key, name, args }) => !key && name === "all" && "alarm" in args;

export function rowElement(row, timeUnit, status) {
  const name = `Command #${row.own.index}`;
  return apart(name, () => fullRow(row, timeUnit, status)) ?? make("li", { className: "bad" }, name);
}

function fullRow(row, timeUnit, status) {
  const [{ index, command }, outcome] = [row.own, outcomeOf(row)];
  const { text, clock, tone, detail } = fate(outcome, timeUnit);
  const [heading, first = "", ...lines] = inWords(command, timeUnit);
  const title = `#${index}, logged ${new Date(1000 * command.logged_at).toLocaleString()}`;
  const name = make("b", {}, isFiring(command) ? `Alarm “${command.args.alarm}”` : command.user);
  const who = make("span", {}, name, ` ${heading}`);
  who.dataset.index = index;
  const item = make("li", { title }, make("div", {}, who, make("span", { className: `end ${tone}` }, text)));
  item.append(make("div", { className: "quiet" }, first, make("span", { className: "end" }, clock)));
  item.append(...lines.map((line) => make("div", { className: "quiet" }, line)));
  if (command.note) item.append(make("div", { className: "note" }, `“${command.note}”`));
  if (tone === "bad") item.append(make("div", { className: tone }, detail));
  if (isAhead(outcome?.step, status)) item.append(make("div", { className: "warn" }, `${aheadWords()}.`));
  return item;
}

export const partWords = (part) => inWords(part).join(" ");

/** The log has only a named region's outline. */
function withRegionNamed(key, args) {
  const regions = Object.entries(declared.find(({ name }) => name === objectOf(key))?.regions ?? {});
  const [name] = (args.region && regions.find(([, region]) => encode(region) === encode(args.region))) || [];
  return name ? { ...args, region: name } : args;
}

/** What a command is, and then a line for its arguments or for each of its parts. */
export function inWords({ key, name, args, blob, more_blobs, parts, user, stock: builtin }, timeUnit) {
  if (key) {
    const uploads = [...(blob ? [blob] : []), ...more_blobs].map(
      ({ param, shape }) => `${param}=${shape.join("×")} values`,
    );
    const typed = builtin && args.where ? { ...args, program: null } : args; // That is `where`, compiled.
    const words = [argumentWords(withRegionNamed(key, typed)), ...uploads].filter(Boolean);
    return [`${objectOf(key)}.${name}`, words.join(" ")];
  }
  if (name === "cancel") return [`cancels #${args.index}`];
  if (name === "forget") return [`forgets “${args.name}”`];
  if (name === "follow") {
    const [points] = (blob ?? args.times).shape ?? [args.times.length];
    return [`forces ${objectOf(parts[0].key)}.${Object.keys(parts[0].args)}`, `a series of ${count(points, "point")}`];
  }
  const lines = parts.flatMap((part) => (part.key ? [partWords(part)] : inWords(part).slice(1)));
  if (isFiring({ key, name, args })) return [`fired at step ${args.step}`, `set by ${user}`, ...lines];
  if (name === "all") return [`${count(parts.length, "command")} together`, ...lines];
  if (MONITORS.includes(name)) return [`${name} “${args.name}”`, orderWords({ kind: name, args }, timeUnit), ...lines];
  if (name !== "schedule") return [name, argumentWords(args), ...lines];
  const due =
    args.at_time === undefined || args.at_time === null
      ? `step ${args.at_step}`
      : `time ${quantity(args.at_time, timeUnit, EVERY_DIGIT)}`;
  return [`schedule for ${due}`, ...lines];
}

/** The rows of an answer to History, by index. */
export function rowsOf(records, rows = new Map()) {
  for (const record of records)
    rows.set(record.index, { ...rows.get(record.index), [record.outcome?.action ? "action" : "own"]: record });
  return rows;
}
