// Who changed what: one page of the log's entries that pass the search, newest first, and their marks on the map.
//
// The first page of the whole log begins with the pending schedules and the running forcings, however old they are.

import { MARK } from "./colours.js";
import { byId, make, say } from "./dom.js";
import {
  inWords,
  mayEnd,
  objectOf,
  outcomeOf,
  outlines,
  overriderOf,
  regionsIn,
  rowElement,
  rowsOf,
  writesOf,
} from "./entries.js";
import { clip, withUnit } from "./format.js";
import { poll } from "./poll.js";
import { asText, saveButtons } from "./save.js";
import { Search } from "./search.js";

const PAGE_ROWS = 100;
const LABELS_MAX = 5; // of the marks on the map, for the newest commands
const SAVED_PAGE_ROWS = 2000;
const SAVED_ROWS_MAX = 100_000;
const REVISIONS_MS = 3000; // a resumed run can revise an outcome, and the status doesn't show that

const labelOf = ({ own: { index, command } }) => `#${index} ${clip(command.user, 20)}`;
const hasWritten = (row) => ["applied", "partial"].includes(outcomeOf(row)?.status) && writesOf(row.own.command).length;

export class History {
  onMarks = () => {}; // It is given the commands to mark on plots, each as {step, time, text, isPointed}.
  #shown = ""; // the state of the log, and the question, that the list is for
  #acting = ""; // the indices of the schedules and forcings, which can end with no change in the status
  #rows = [];
  #pointed = null; // the row under the pointer
  #pages = []; // For each press of Older, the index below which the page lies.
  #oldest = null; // the last index on the page, if there are older ones
  #timeUnit = "";
  #table = null;

  constructor(link, map, onCancel) {
    Object.assign(this, { link, map, onCancel });
    // The log may hang by itself, and must not hold up the status.
    this.poller = poll(link, 3000, async () => void (link.status && (await this.#follow(link.status))));
    const turnTo = (pages) => ((this.#pages = pages), (byId("history").scrollTop = 0), this.poller.wake());
    this.search = new Search(map, () => turnTo([]));
    byId("older").onclick = () =>
      this.#oldest && this.#oldest !== this.#pages.at(-1) && turnTo([...this.#pages, this.#oldest]);
    byId("newer").onclick = () => turnTo(this.#pages.slice(0, -1));
    byId("history").onpointerleave = byId("marked").onchange = () => this.#point(null);
    map.annotators.unshift((plane) => this.#marks(plane));
    map.annotators.push((plane) => this.#lit(plane));
    const ready = () => this.#readAll().catch((error) => (say(byId("unsaved"), error.message, "bad"), false));
    byId("paging").append(saveButtons({ name: () => "history", ready, table: () => this.#table })[0]);
  }

  setObjects(objects) {
    this.#timeUnit = objects[0]?.time_unit;
    this.search.setObjects(objects);
    this.#shown = "";
  }

  get #question() {
    return { ...this.search.filters, before: this.#pages.at(-1) };
  }

  /** Reads the log when the status says that it has changed, and while an entry may yet act, end or be revised. */
  async #follow({ logged, applied, attempt, state }) {
    byId("backlog").textContent = logged ? `${applied} of ${logged} done` : "";
    const period = attempt > 1 && state === "running" ? Math.floor(performance.now() / REVISIONS_MS) : "";
    const question = this.#question;
    const version = JSON.stringify([logged, applied, attempt, state === "ended", period, question]);
    if (version === this.#shown && !this.#acting) return;
    const pending = await this.#ask({ scheduled: true, after: 0, limit: PAGE_ROWS + 1 });
    const forcings = (await this.#ask({ forcings: true })).records;
    const isCut = pending.cut || pending.records.length > PAGE_ROWS;
    const acting = [...pending.records, ...forcings].map(({ index }) => index).join();
    if (version === this.#shown && acting === this.#acting && !isCut) return;
    const page = await this.#ask({ ...question, limit: PAGE_ROWS + 1 });
    if (JSON.stringify(question) !== JSON.stringify(this.#question)) return;
    const found = [...rowsOf(page.records).values()];
    this.search.offerUsers(page.records.map(({ command }) => command.user));
    const listed = found.slice(-PAGE_ROWS);
    const isFront = !this.search.isOn && !this.#pages.length;
    // A pending schedule has one record: its command, with its action's outcome. On a page it has one for each.
    const schedules = pending.records.slice(0, PAGE_ROWS).map((record) => ({ own: record, action: record }));
    const onTop = isFront ? [...schedules, ...forcings.map((own) => ({ own }))] : [];
    const isActing = (row) =>
      state !== "ended" &&
      (outcomeOf(row)?.status === "scheduled" || forcings.some((it) => it.index === row.own.index));
    const rows = [...new Map([...onTop, ...listed].map((row) => [row.own.index, row])).values()];
    rows.sort((a, b) => (isFront && isActing(b) - isActing(a)) || b.own.index - a.own.index);
    this.#list(rows, isActing);
    this.#oldest = page.cut || found.length > PAGE_ROWS ? listed[0].own.index : null;
    byId("older").hidden = !this.#oldest;
    byId("newer").hidden = !this.#pages.length;
    const leftOut = isFront ? page.head - rows.length : 0;
    const words = [
      isFront && isCut && `Only the first ${schedules.length} schedules are on top.`,
      leftOut > 0 && `Older commands are left out: ${leftOut} of ${page.head}.`,
      this.search.isOn && `${rows.length ? "Only the commands that" : "No commands"} match the search.`,
      this.search.hint,
      this.#pages.length && `These are before #${this.#pages.at(-1)}.`,
    ];
    say(byId("history-problem"), words.filter(Boolean).join(" "), "warn");
    byId("history").classList.toggle("searched", !isFront);
    [this.#shown, this.#acting] = [version, state === "ended" ? "" : acting];
  }

  #list(rows, isActing) {
    const items = rows.map((row) => {
      const { index, command } = row.own;
      const item = rowElement(row, this.#timeUnit, this.link.status);
      item.onpointerenter = () => this.#point(row);
      const overrider = !isActing(row) && !this.search.isOn && overriderOf(row, rows);
      if (overrider) {
        const words = `Overridden at step ${outcomeOf(overrider).step} by ${labelOf(overrider)}.`;
        item.append(make("div", { className: "warn" }, words));
      }
      if (!isActing(row)) return item;
      const cancel = { className: "link steering", onclick: () => this.onCancel(index), ariaLabel: `Cancel #${index}` };
      const ending = mayEnd(this.link.session, command.user)
        ? make("button", cancel, "Cancel…")
        : `Only ${command.user} or the run's owner may cancel it.`;
      item.className = "acting";
      item.append(make("div", { className: "warn" }, "Still acting. ", ending));
      return item;
    });
    const words = (elements) => Array.from(elements, (it) => it.title + it.textContent).join();
    if (words(byId("history").children) !== words(items)) byId("history").replaceChildren(...items);
    this.#rows = rows;
    this.#point(rows.find((row) => row.own.index === this.#pointed?.own.index));
  }

  #point(row) {
    this.#pointed = row;
    this.map.redraw();
    this.onMarks(
      this.#marked.map((each) => {
        const { step, time } = outcomeOf(each);
        const text = `${labelOf(each)} ${inWords(each.own.command, this.#timeUnit)[0]}`;
        return { step, time, text, isPointed: each.own.index === row?.own.index };
      }),
    );
  }

  get #marked() {
    return this.#rows.filter(
      (row) => hasWritten(row) && (byId("marked").checked || row.own.index === this.#pointed?.own.index),
    );
  }

  /** A recorded map has the marks of the commands that had applied by its step. */
  #marks(plane) {
    const { spec, past } = this.map;
    const placed = this.#marked
      .filter((row) => !(outcomeOf(row).step > past?.step))
      .map((row) => [
        row,
        writesOf(row.own.command)
          .filter(({ key }) => objectOf(key) === spec.name)
          .flatMap(regionsIn),
      ])
      .filter(([, regions]) => regions.length);
    const marks = placed.map(([row, regions], i) =>
      outlines(regions, plane, spec, { colour: MARK, width: 1, text: i < LABELS_MAX && labelOf(row) }),
    );
    return marks.reverse().flat();
  }

  #lit(plane) {
    const row = this.#pointed;
    return row ? outlines(regionsIn(row.own.command), plane, this.map.spec, { text: labelOf(row) }) : [];
  }

  /** All the entries that pass the search, oldest first, as a table. */
  async #readAll() {
    const [rows, { filters }] = [new Map(), this.search];
    say(byId("unsaved"), "");
    for (let after = 0; ;) {
      const { records, head } = await this.link.ask("History", { ...filters, after, limit: SAVED_PAGE_ROWS });
      if (rowsOf(records, rows).size > SAVED_ROWS_MAX || (!this.search.isOn && head > SAVED_ROWS_MAX))
        throw new Error("Not saved: there are over 100,000 commands. Search for fewer, or use `livesteer history`.");
      if (!records.length || (after = records.at(-1).index) >= head) break;
    }
    const cells = Array.from(rows.values(), (row) => {
      const [{ index, command }, outcome] = [row.own, outcomeOf(row)];
      const [heading, ...lines] = inWords(command, this.#timeUnit);
      const texts = [command.user, heading, lines.filter(Boolean).join("; "), command.note, outcome?.error];
      const logged = new Date(1000 * command.logged_at).toISOString();
      return [index, logged, outcome?.status ?? "waiting", outcome?.step, outcome?.time, ...texts.map(asText)];
    });
    const headings = ["index", "logged", "status", "step", withUnit("time", this.#timeUnit)];
    headings.push("user", "command", "arguments", "note", "error");
    this.#table = { headings, length: cells.length, row: (i) => cells[i] };
  }

  async #ask(fields) {
    try {
      return await this.link.ask("History", fields);
    } catch (error) {
      const isSearchWrong = error.code === "bad_request";
      say(byId("history-problem"), `${isSearchWrong ? "Not searched" : "Not updating"}: ${error.message}`, "bad");
      if (isSearchWrong) this.#list([], () => false);
      this.#shown = "";
      throw error;
    }
  }
}
