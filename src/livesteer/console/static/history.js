// Who changed what, at which step: the newest entries of the command log.

import { byId, make } from "./dom.js";
import { brief, count, rankList } from "./format.js";

const RECORDS_MAX = 100;

export function fate(outcome) {
  if (!outcome) return { text: "waiting", tone: "warn", detail: "" };
  const { status, step, pieces, ranks, error } = outcome;
  const text = `${status.replace("_", " ")}${step === null ? "" : ` at step ${step}`}`;
  if (status === "applied") return { text, tone: "good", detail: pieces === null ? "" : count(pieces, "piece") };
  return { text, tone: "bad", detail: `${error}${ranks.length ? ` (${rankList(ranks)})` : ""}` };
}

export class History {
  #shown = "";

  constructor(link) {
    this.link = link;
  }

  /** Reads the log only when the status says that it has changed. */
  async follow({ logged, applied, attempt, state }) {
    byId("backlog").textContent = logged ? `${applied} of ${logged} done` : "";
    const version = [logged, applied, attempt, state === "ended"].join();
    if (version === this.#shown) return;
    const { records } = await this.link.ask("History", { limit: RECORDS_MAX });
    byId("history").replaceChildren(...records.toReversed().map(entry));
    this.#shown = version;
  }
}

function entry({ index, command, outcome }) {
  const { text, tone, detail } = fate(outcome);
  const given = Object.entries(command.args).filter(([, value]) => value !== null);
  const args = given.map(([name, value]) => `${name}=${brief(value)}`);
  if (command.blob) args.push(`${command.blob.param}=${command.blob.shape.join("×")} values`);
  const action = `${command.key.replace(/#\d+$/, "")}.${command.name}`;
  const title = `#${index}, logged ${new Date(1000 * command.logged_at).toLocaleString()}`;
  const who = make("span", {}, make("b", {}, command.user), ` ${action}`);
  const row = make("li", { title }, make("div", {}, who, make("span", { className: `end ${tone}` }, text)));
  row.append(make("div", { className: "quiet" }, args.join(" ")));
  if (tone === "bad") row.append(make("div", { className: tone }, detail));
  return row;
}
