// Who changed what, and at which step and model time: the newest entries of the log, under the pending schedules.

import { byId, make, say } from "./dom.js";
import { EVERY_DIGIT, brief, count, quantity, rankList } from "./format.js";

const RECORDS_MAX = 100;
const REVISIONS_MS = 3000; // a resumed run can revise an outcome, and the status doesn't show that
const TONES = { applied: "good", scheduled: "warn", cancelled: "quiet" };
const WORDS = { missed: "touched nothing", partial: "applied only in part", not_applied: "not applied" };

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

  constructor(link) {
    this.link = link;
  }

  /** Reads the log when the status says that it has changed, and while an outcome is still to come or may be revised. */
  async follow({ logged, applied, attempt, state }, timeUnit) {
    byId("backlog").textContent = logged ? `${applied} of ${logged} done` : "";
    const period = attempt > 1 && state === "running" ? Math.floor(performance.now() / REVISIONS_MS) : "";
    const version = [logged, applied, attempt, state === "ended", timeUnit, period].join();
    if (version === this.#shown) return;
    const pending = await this.#ask({ scheduled: true, after: 0, limit: RECORDS_MAX + 1 });
    const newest = await this.#ask({ limit: RECORDS_MAX });
    // A pending schedule has one record: its command, with its action's outcome. Among the newest it has one for each.
    const schedules = pending.records.slice(0, RECORDS_MAX);
    const entries = new Map(schedules.map((record) => [record.index, { own: record, action: record }]));
    for (const record of newest.records)
      entries.set(record.index, { ...entries.get(record.index), [record.outcome?.action ? "action" : "own"]: record });
    const isPending = ({ action }) => action?.outcome?.status === "scheduled";
    const rows = [...entries.values()].sort((a, b) => isPending(b) - isPending(a) || b.own.index - a.own.index);
    const fresh = rows.map((row) => entry(row, timeUnit));
    const list = byId("history");
    if (list.textContent !== fresh.map((row) => row.textContent).join("")) list.replaceChildren(...fresh);
    const lacking = [
      (pending.cut || pending.records.length > RECORDS_MAX) &&
        `Only the first ${schedules.length} schedules are on top.`,
      newest.cut && "Older commands are left out for their size.",
    ];
    say(byId("history-problem"), lacking.filter(Boolean).join(" "), "warn");
    this.#shown = rows.some(isPending) && state !== "ended" ? "" : version;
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

function entry({ own: { index, command, outcome }, action }, timeUnit) {
  const { text, clock, tone, detail } = fate(action?.outcome ?? outcome, timeUnit);
  const [heading, first = "", ...lines] = inWords(command, timeUnit);
  const title = `#${index}, logged ${new Date(1000 * command.logged_at).toLocaleString()}`;
  const who = make("span", {}, make("b", {}, command.user), ` ${heading}`);
  const row = make("li", { title }, make("div", {}, who, make("span", { className: `end ${tone}` }, text)));
  row.append(make("div", { className: "quiet" }, first, make("span", { className: "end" }, clock)));
  row.append(...lines.map((line) => make("div", { className: "quiet" }, line)));
  if (tone === "bad") row.append(make("div", { className: tone }, detail));
  return row;
}

/** What a command is, and then a line for its arguments or for each of its parts. */
function inWords({ key, name, args, blob, more_blobs, parts }, timeUnit) {
  if (key) {
    const given = Object.entries(args).filter(([, value]) => value !== null);
    const uploads = [...(blob ? [blob] : []), ...more_blobs].map(
      ({ param, shape }) => `${param}=${shape.join("×")} values`,
    );
    const words = [...given.map(([param, value]) => `${param}=${brief(value, EVERY_DIGIT)}`), ...uploads];
    return [`${key.replace(/#\d+$/, "")}.${name}`, words.join(" ")];
  }
  if (name === "cancel") return [`cancels #${args.index}`];
  const lines = parts.flatMap((part) => (part.key ? [inWords(part).join(" ")] : inWords(part).slice(1)));
  if (name === "all") return [`${count(parts.length, "command")} together`, ...lines];
  const due =
    args.at_time === undefined || args.at_time === null
      ? `step ${args.at_step}`
      : `time ${quantity(args.at_time, timeUnit, EVERY_DIGIT)}`;
  return [`schedule for ${due}`, ...lines];
}
