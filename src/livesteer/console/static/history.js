// Who changed what, and at which step and model time: the newest entries of the log, under those that
// have more to do, which are the pending schedules and the running forcings.

import { byId, make, say } from "./dom.js";
import { EVERY_DIGIT, count, quantity, rankList } from "./format.js";
import { catchingUp } from "./health.js";
import { outline } from "./inputs.js";
import { argumentWords, orderWords } from "./orders.js";

const RECORDS_MAX = 100;
const REVISIONS_MS = 3000; // a resumed run can revise an outcome, and the status doesn't show that
const ORDERS = ["define", "track", "record", "alarm"];
const TONES = { applied: "good", scheduled: "warn", cancelled: "quiet" };
const WORDS = { missed: "touched nothing", partial: "applied only in part", not_applied: "not applied" };

export const AHEAD = "The resumed run has yet to reach that step";

/** Whether a step in the log is one that only an earlier attempt has reached. */
export const isAhead = (step, status) => step > status.step && Boolean(catchingUp(status));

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

export class History {
  #shown = "";
  #pointed = []; // the regions of the entry under the pointer

  constructor(link, map, onCancel) {
    Object.assign(this, { link, map, onCancel });
    map.annotators.push((plane) =>
      this.#pointed.flatMap((region) => outline(region, "region", plane, map.spec.domain)),
    );
    byId("history").onpointerleave = () => this.#point([]);
  }

  /** Reads the log when the status says that it has changed, and while an outcome is still to come or may be revised. */
  async follow({ logged, applied, attempt, state }, timeUnit) {
    byId("backlog").textContent = logged ? `${applied} of ${logged} done` : "";
    const period = attempt > 1 && state === "running" ? Math.floor(performance.now() / REVISIONS_MS) : "";
    const version = [logged, applied, attempt, state === "ended", timeUnit, period].join();
    if (version === this.#shown) return;
    const pending = await this.#ask({ scheduled: true, after: 0, limit: RECORDS_MAX + 1 });
    const newest = await this.#ask({ limit: RECORDS_MAX });
    const forcings = (await this.#ask({ forcings: true })).records;
    // A pending schedule has one record: its command, with its action's outcome. Among the newest it has one for each.
    const schedules = pending.records.slice(0, RECORDS_MAX);
    const entries = new Map(schedules.map((record) => [record.index, { own: record, action: record }]));
    for (const record of [...forcings, ...newest.records])
      entries.set(record.index, { ...entries.get(record.index), [record.outcome?.action ? "action" : "own"]: record });
    const isPending = ({ action }) => action?.outcome?.status === "scheduled";
    const isOpen = (row) => state !== "ended" && (isPending(row) || forcings.some((it) => it.index === row.own.index));
    const rows = [...entries.values()].sort((a, b) => isOpen(b) - isOpen(a) || b.own.index - a.own.index);
    const fresh = rows.map((row) => {
      const { index, command } = row.own;
      const item = Object.assign(entry(row, timeUnit, this.link.status), {
        onpointerenter: () => this.#point(regionsIn(command)),
      });
      const cancel = { className: "link steering", onclick: () => this.onCancel(index), ariaLabel: `Cancel #${index}` };
      if (isOpen(row)) item.append(make("button", cancel, "Cancel…"));
      return item;
    });
    const list = byId("history");
    if (list.textContent !== fresh.map((row) => row.textContent).join("")) list.replaceChildren(...fresh);
    const leftOut = newest.head - rows.length;
    const lacking = [
      (pending.cut || pending.records.length > RECORDS_MAX) &&
        `Only the first ${schedules.length} schedules are on top.`,
      leftOut > 0 && `Older commands are left out: ${leftOut} of ${newest.head}. See \`livesteer history\`.`,
    ];
    say(byId("history-problem"), lacking.filter(Boolean).join(" "), "warn");
    this.#shown = rows.some(isPending) && state !== "ended" ? "" : version;
  }

  #point(regions) {
    this.#pointed = regions;
    this.map.redraw();
  }

  async #ask(fields) {
    try {
      return await this.link.ask("History", fields);
    } catch (error) {
      say(byId("history-problem"), `Not updating: ${error.message}`, "bad");
      this.#shown = "";
      throw error;
    }
  }
}

const regionsIn = ({ args, parts }) =>
  [args.region, args.args?.region, ...parts.flatMap(regionsIn)].filter((it) => Array.isArray(it) || it?.coordinates);

const isFiring = ({ key, name, args }) => !key && name === "all" && "alarm" in args;

function entry({ own: { index, command, outcome }, action }, timeUnit, status) {
  const { text, clock, tone, detail } = fate(action?.outcome ?? outcome, timeUnit);
  const [heading, first = "", ...lines] = inWords(command, timeUnit);
  const title = `#${index}, logged ${new Date(1000 * command.logged_at).toLocaleString()}`;
  const who = make(
    "span",
    {},
    make("b", {}, isFiring(command) ? `Alarm “${command.args.alarm}”` : command.user),
    ` ${heading}`,
  );
  const row = make("li", { title }, make("div", {}, who, make("span", { className: `end ${tone}` }, text)));
  row.append(make("div", { className: "quiet" }, first, make("span", { className: "end" }, clock)));
  row.append(...lines.map((line) => make("div", { className: "quiet" }, line)));
  if (command.note) row.append(make("div", {}, `“${command.note}”`));
  if (tone === "bad") row.append(make("div", { className: tone }, detail));
  if (isAhead((action?.outcome ?? outcome)?.step, status)) row.append(make("div", { className: "warn" }, `${AHEAD}.`));
  return row;
}

export const partWords = (part) => inWords(part).join(" ");

/** What a command is, and then a line for its arguments or for each of its parts. */
function inWords({ key, name, args, blob, more_blobs, parts, user, stock: builtin }, timeUnit) {
  if (key) {
    const uploads = [...(blob ? [blob] : []), ...more_blobs].map(
      ({ param, shape }) => `${param}=${shape.join("×")} values`,
    );
    const typed = builtin && args.where ? { ...args, program: null } : args; // That is `where`, compiled.
    const words = [argumentWords(typed), ...uploads].filter(Boolean);
    return [`${key.replace(/#\d+$/, "")}.${name}`, words.join(" ")];
  }
  if (name === "cancel") return [`cancels #${args.index}`];
  if (name === "forget") return [`forgets “${args.name}”`];
  if (name === "follow") {
    const [points] = (blob ?? args.times).shape ?? [args.times.length];
    return [
      `forces ${parts[0].key.replace(/#\d+$/, "")}.${Object.keys(parts[0].args)}`,
      `a series of ${count(points, "point")}`,
    ];
  }
  const lines = parts.flatMap((part) => (part.key ? [partWords(part)] : inWords(part).slice(1)));
  if (isFiring({ key, name, args })) return [`fired at step ${args.step}`, `set by ${user}`, ...lines];
  if (name === "all") return [`${count(parts.length, "command")} together`, ...lines];
  if (ORDERS.includes(name)) return [`${name} “${args.name}”`, orderWords({ kind: name, args }, timeUnit), ...lines];
  if (name !== "schedule") return [name, argumentWords(args), ...lines];
  const due =
    args.at_time === undefined || args.at_time === null
      ? `step ${args.at_step}`
      : `time ${quantity(args.at_time, timeUnit, EVERY_DIGIT)}`;
  return [`schedule for ${due}`, ...lines];
}
