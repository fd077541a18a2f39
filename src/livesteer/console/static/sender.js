// Sending a command exactly once. It keeps one identity, and is repeated until the log has answered.
//
// Until then the tab's storage holds it, so that a reload or a duplicate of the tab carries on. The outbox alone says
// whether it may be sent: not before the browser's earlier commands are settled, and not once it has been withdrawn.

import { brief } from "./format.js";
import { fate } from "./history.js";
import { Failure, sleep } from "./link.js";
import * as outbox from "./outbox.js";
import { encode, encodeMessage, parse } from "./wire.js";

const PASSING = ["unavailable", "overloaded"];
const STORED = "unsent";
const ENDED_REST_MS = 2000;
const TOUCH_MS = 1000;
const ABANDONED_MS = 10_000; // without a touch, after which a command's tab counts as closed or signed out
const OVERTAKEN = "its tab was closed, reloading, asleep or signed out for 10 s while another tab had a later command";

const newName = () => [...crypto.getRandomValues(new Uint32Array(4))].map((it) => it.toString(16)).join("-");
const nameOf = ({ object, command }) => (object ? `${object}.${command}` : command);
const inFull = (request) =>
  [nameOf(request), ...Object.entries(request.args).map(([name, value]) => `${name}=${brief(value)}`)].join(" ");
const contentOf = ({ object, command, args }) => encode([object, command, args]);

/**
 * `on` has begun(name), which returns the command's own tell(text, tone, isLast); noted(text); changed(); and
 * settled().
 */
export class Sender {
  delayed = false;
  #unsent = null; // {run_id, user, request, timeUnit, inDoubt, position}
  #awaited = new Map(); // from the index of each logged command whose outcome is to come, to what it says
  #resumed = false;

  constructor(link, on) {
    Object.assign(this, { link, on });
  }

  get busy() {
    return Boolean(this.#unsent);
  }

  /** Resolves to whether the command was logged. Throws if it is not even tried. `call` is part of a Submit. */
  async send(call, timeUnit) {
    if (this.busy) throw new Error("Not sent: an earlier command is still being sent");
    const client = newName();
    const seen = this.link.shown;
    const request = { client, seq: 1, ...call, seen };
    encodeMessage({ ...request, room: " ".repeat(1024) }); // Whatever is added, it must be possible to withdraw it.
    for (const [index, content] of this.#awaited)
      if (content === contentOf(request)) throw new Error(`Not sent again: the same command is waiting as #${index}`);
    const { run_id, user, position } = this.link.session;
    const unsent = { run_id, user, request, timeUnit, inDoubt: false, position };
    return this.#deliver(unsent, () => outbox.add({ run_id, user, request }));
  }

  /** Carries on with a command that the page was sending when it was last loaded. */
  resume() {
    if (this.#resumed) return;
    this.#resumed = true;
    const [stored, { run_id, user }] = [sessionStorage.getItem(STORED), this.link.session];
    outbox.forgetOtherRuns(run_id);
    if (!stored) return;
    const unsent = parse(stored);
    if (unsent.run_id === run_id && unsent.user === user) return this.#deliver({ ...unsent, inDoubt: true });
    sessionStorage.removeItem(STORED);
    const name = nameOf(unsent.request);
    this.on.begun(name)(`${name} is no longer being sent, as the run or the user has changed.`, "bad", true);
  }

  /** Asks the log to refuse the command, unless it already has it. */
  withdraw() {
    if (this.#unsent) outbox.update(this.#unsent.request.client, (record) => void (record.request.void = true));
  }

  async #deliver(unsent, prepare = () => {}) {
    const { client } = unsent.request;
    const tell = this.on.begun(nameOf(unsent.request));
    const touch = () => outbox.update(client, (record) => void (record.touched = Date.now()));
    const touching = setInterval(() => this.link.isSignedOut || touch(), TOUCH_MS);
    this.#unsent = unsent;
    tell("Sending…", "quiet");
    this.on.changed();
    try {
      await prepare();
      sessionStorage.setItem(STORED, encode(unsent));
      await touch();
      const index = await this.#repeat(unsent, tell);
      this.#follow(index, unsent, tell).catch((error) => tell(`#${index}: ${error.message}`, "bad", true));
      return true;
    } catch (error) {
      tell(error.message, "bad", true);
      return false;
    } finally {
      clearInterval(touching);
      sessionStorage.removeItem(STORED);
      await outbox.remove(client).catch(reportError);
      [this.#unsent, this.delayed] = [null, false];
      this.on.changed();
    }
  }

  async #repeat(unsent, tell) {
    const { client } = unsent.request;
    const withdrawn = () => {
      const why = outbox.wasOvertaken(client) ? OVERTAKEN : "you pressed Withdraw";
      return new Error(`Withdrawn: ${inFull(unsent.request)}, since ${why}. It will never apply.`);
    };
    for (;;) {
      let request = unsent.request;
      try {
        const { record, ahead } = await outbox.update(client, () => {});
        // With no record, another tab has settled it. Only the log can say how.
        request = record?.request ?? { ...request, born: unsent.position, void: true };
        if (request.born === undefined) {
          if (request.void) throw withdrawn(); // No copy has left any tab, and now none can.
          if (ahead) await this.#waitFor(ahead);
          else await this.#christen(client);
          continue;
        }
        return (await this.link.ask("Submit", request)).index;
      } catch (error) {
        if (!(error instanceof Failure)) throw error;
        if (error.final) throw request.void ? withdrawn() : error;
        if (!PASSING.includes(error.code)) {
          if (unsent.inDoubt) error.message += ". An earlier copy may have been logged: see the history";
          throw error;
        }
        unsent.inDoubt ||= error.code === "unavailable" && request.born !== undefined;
        const doing = request.void ? "to withdraw" : "to send";
        tell(`Still trying ${doing} ${nameOf(request)}, as ${error.message}. It will apply at most once.`, "warn");
        this.delayed = true;
        this.on.changed();
        await sleep(error.retryMs);
      }
    }
  }

  /** A command leaves only with a position in the log, and one that has been withdrawn is never given one. */
  async #christen(client) {
    const position = await this.link.position();
    await outbox.update(client, ({ request }) => void (request.void || (request.born ??= position)));
  }

  /** Throws while another tab is sending the earlier command. If none is, it is withdrawn, lest it come later. */
  async #waitFor({ request, touched }) {
    const message = `another tab is still sending ${nameOf(request)}`;
    if (Math.abs(Date.now() - touched) < ABANDONED_MS) throw new Failure({ code: "unavailable", message });
    if (!request.void) outbox.noteOvertaken(request.client);
    const { record } = await outbox.update(request.client, (record) => void (record.request.void = true));
    let ack = null;
    try {
      if (record?.request.born !== undefined) ack = await this.link.ask("Submit", record.request);
    } catch (error) {
      if (!error.final && PASSING.includes(error.code)) throw error;
      if (!error.final) return outbox.remove(request.client);
    }
    if (record && !ack && outbox.wasOvertaken(request.client))
      this.on.noted(`Withdrawn: ${inFull(request)}, since ${OVERTAKEN}. It will never apply.`);
    await outbox.remove(request.client);
  }

  /** Waits for as long as it takes. Afterwards, the link's queries show the effect. */
  async #follow(index, { request, timeUnit }, tell) {
    this.#awaited.set(index, contentOf(request));
    const waiting = () => tell(`#${index} logged`, "quiet");
    waiting();
    this.link.addEventListener("resumed", waiting); // What was said of the run's end no longer holds.
    try {
      const outcome = await this.#outcome(index, request, tell);
      if (outcome.step !== null && outcome.status !== "skipped") this.link.noteApplied(index);
      const { text, clock, tone, detail } = fate(outcome, timeUnit);
      tell(
        `#${index} ${request.object ? "" : `${request.command} `}${text}${clock && `, ${clock}`}${detail && `: ${detail}`}`,
        tone,
        true,
      );
    } finally {
      this.link.removeEventListener("resumed", waiting);
      this.#awaited.delete(index);
    }
    this.on.settled();
  }

  /** A run that has died or ended may be resumed, and then the command applies. */
  async #outcome(index, { client, seq }, tell) {
    for (;;) {
      try {
        const { outcome } = await this.link.ask("Await", { index, client, seq, timeout_s: 10 });
        if (outcome.status !== "not_applied") return outcome;
        tell(`#${index} not applied: ${outcome.error}`, "bad");
        await sleep(ENDED_REST_MS);
      } catch (error) {
        if (error.code === "rank_died") tell(`#${index}: ${error.message}`, "bad");
        else if (!PASSING.includes(error.code)) throw error;
        await sleep(error.retryMs);
      }
    }
  }
}
