// Sending a command exactly once. It keeps one identity, and is repeated until the log has answered.
//
// 1. A command has its place in the outbox from the moment that it is sent, and leaves only when it is the first there.
// 2. It belongs to its user. If its tab is signed out, the tab with the next command sends it.
// 3. It is withdrawn if its user presses Withdraw or Sign out, or if its tab has gone and another command is waiting.
//
// The tab's own storage names its command, so that a reload or a duplicate of the tab carries on.

import { conflictWords } from "./conflict.js";
import { fate } from "./entries.js";
import { brief } from "./format.js";
import { Failure, lost, sleep } from "./link.js";
import * as outbox from "./outbox.js";
import { encode, encodeMessage, parse } from "./wire.js";

const PASSING = ["unavailable", "overloaded"];
const STORED = "unsent";
const ENDED_REST_MS = 2000;
const UNANSWERED_MAX = 20; // A tab that has missed so many calls, half a second apart, counts as closed.
const WITHDRAWING_MS = 700; // for a withdrawal to be sent before the connection closes
const PROMPT_MS = 500; // A command that takes longer to be logged is shown, with Withdraw.
const WHY = {
  pressed: "you pressed Withdraw",
  left: "you signed out",
  overtaken: "its tab was closed, reloading or asleep for 10 s while another tab had a later command",
};

const nameOf = ({ object, command }) => (object ? `${object}.${command}` : command);
const inFull = (request) =>
  [nameOf(request), ...Object.entries(request.args).map(([name, value]) => `${name}=${brief(value)}`)].join(" ");
const contentOf = ({ object, command, args }) => encode([object, command, args]);

/**
 * `on` has begun(name), which returns the command's own tell(text, tone, isLast); noted(text); changed(); and
 * settled().
 */
export class Sender {
  #isDelayed = false;
  #unsent = null; // {run_id, user, request, timeUnit, inDoubt, position, job}
  #awaited = new Map(); // from the index of each logged command whose outcome is to come, to what it says
  #interrupt = () => {}; // ends the wait for the gateway
  #tabs = new BroadcastChannel("senders");
  #ahead = {}; // what is known of the tab with the earlier command: {client, unanswered, isSignedOut}

  constructor(link, on) {
    Object.assign(this, { link, on });
    link.addEventListener("up", () => outbox.forgetOtherRuns(link.session.run_id), { once: true });
    addEventListener("storage", () => this.busy && on.changed()); // Another tab may have withdrawn it.
    // A tab is called, since a browser slows the timers by which a hidden one could report by itself.
    this.#tabs.onmessage = ({ data: { called, answer } }) => {
      if (called && called === this.#unsent?.request.client)
        this.#tabs.postMessage({ answer: { client: called, unanswered: 0, isSignedOut: link.isSignedOut } });
      if (answer && answer.client === this.#ahead.client) this.#ahead = answer;
    };
  }

  get busy() {
    return Boolean(this.#unsent);
  }

  /** The command that the log has yet to answer, in words, if it is taking long. */
  get delayed() {
    return this.#isDelayed ? inFull(this.#unsent.request) : "";
  }

  get isWithdrawn() {
    return this.busy && Boolean(outbox.whyWithdrawn(this.#unsent.request.client));
  }

  /**
   * Resolves to null once the command is logged, or else to the error. Throws if it is not even tried. `call` is part
   * of a Submit. A forcing also has `readFile`, which resolves to its record's `file`.
   */
  async send({ readFile, ...call }, timeUnit, begun = this.on.begun) {
    if (this.busy) throw new Error("Not sent: an earlier command is still being sent");
    const client = outbox.newClient();
    const seen = this.link.shown;
    const request = { client, seq: 1, ...call, seen };
    encodeMessage({ ...request, room: " ".repeat(1024) }); // Whatever is added, it must be possible to withdraw it.
    // After any other command, by anybody, the same words may put a value back.
    const newest = Math.max(this.link.status?.logged ?? 0, ...this.#awaited.keys());
    if (this.#awaited.get(newest) === contentOf(request))
      throw new Error(`Not sent again: the same command was still waiting, as #${newest}`);
    const { run_id, user, position, job } = this.link.session;
    const unsent = { run_id, user, request, timeUnit, inDoubt: false, position, job };
    return this.#deliver(unsent, begun, async () => outbox.add({ run_id, user, request, file: await readFile?.() }));
  }

  /** Carries on with a command that the page was sending when it was last loaded. Resolves as `send` does. */
  async resume() {
    const stored = sessionStorage.getItem(STORED);
    return stored && this.#deliver({ ...parse(stored), inDoubt: true }, this.on.begun);
  }

  /** Asks the log to refuse the command, unless it already has it. */
  async withdraw() {
    if (this.link.isSignedOut && !confirm(`Withdraw ${this.delayed}, which ${this.#unsent?.user} sent?`)) return;
    if (this.#unsent) await outbox.withdraw(this.#unsent.request.client, "pressed");
    this.#interrupt();
    this.on.changed();
  }

  /** Resolves to whether the user may sign out, which withdraws the commands that wait in any of their tabs. */
  async leave() {
    const waiting = (await outbox.recordsOf(this.link.session)).map(({ request }) => request).filter((it) => !it.void);
    if (!waiting.length) return true;
    const doubt = (it) => (it.born === undefined ? "" : " (the log may already have it, so see the history)");
    const lines = waiting.map((it) => inFull(it) + doubt(it));
    if (!confirm(["Sign out, and withdraw what is not yet confirmed?", ...lines].join("\n"))) return false;
    for (const { client } of waiting) await outbox.withdraw(client, "left");
    this.#interrupt();
    await sleep(WITHDRAWING_MS);
    return true;
  }

  async #deliver(unsent, begun, prepare = () => {}) {
    const { client } = unsent.request;
    const tell = begun(nameOf(unsent.request));
    const delaying = setTimeout(() => ((this.#isDelayed = true), this.on.changed()), PROMPT_MS);
    this.#unsent = unsent;
    tell("Sending…", "quiet");
    this.on.changed();
    try {
      await prepare();
      sessionStorage.setItem(STORED, encode(unsent));
      const index = await this.#repeat(unsent, tell);
      const tellFate = (text, tone, isLast) =>
        ["pressed", "left"].includes(outbox.whyWithdrawn(client))
          ? tell(`Too late to withdraw: ${text} (${inFull(unsent.request)})`, "bad", isLast)
          : tell(text, tone, isLast);
      this.#follow(index, unsent, tellFate).catch((error) => tellFate(`#${index}: ${error.message}`, "bad", true));
      return null;
    } catch (error) {
      tell(error.code === "conflict" ? conflictWords(error) : error.message, "bad", true);
      return error;
    } finally {
      clearTimeout(delaying);
      sessionStorage.removeItem(STORED);
      // An absent user's record stays, so that their next command waits until this one can't come any more.
      if (!this.#isAnothers(unsent) && !this.link.hasSignedOut) await outbox.remove(client).catch(reportError);
      [this.#unsent, this.#isDelayed] = [null, false];
      this.on.changed();
    }
  }

  /** Signing out doesn't wait for the log to answer a withdrawal. Another user's sign-in reloads the page instead. */
  #carryOnAtSignIn(unsent) {
    this.link.addEventListener("up", () => this.#deliver(unsent, this.on.begun), { once: true });
  }

  #isAnothers(unsent) {
    return Boolean(this.link.session) && !outbox.isSameSender(this.link.session, unsent);
  }

  /** Resolves to the command's index. */
  async #repeat(unsent, tell) {
    const { client } = unsent.request;
    const [name, full] = [nameOf(unsent.request), inFull(unsent.request)];
    const unlogged = () => {
      const why = WHY[outbox.whyWithdrawn(client)];
      const what = why ? `Withdrawn: ${full}, since ${why}` : `Not logged: ${full}. A copy of this tab was told why`;
      return new Error(`${what}. It will never apply.`);
    };
    for (;;) {
      let request = unsent.request;
      const interrupted = new Promise((resolve) => (this.#interrupt = resolve));
      const unlessInterrupted = (work) => Promise.race([work, interrupted]);
      try {
        const { record, ahead } = await outbox.update(client);
        if (!record && request.args.file && request.command === "follow")
          throw new Error(`Another tab has sent or withdrawn ${full}: see the history.`); // Only it had the series.
        // With no record, another tab has settled it. Only the log can say how, and a void copy asks without risk.
        request = record?.request ?? { ...request, born: unsent.position, void: true };
        if (record) unsent.request = request;
        const mayHaveLeft = request.born !== undefined;
        if (request.void && !mayHaveLeft) throw unlogged();
        const isCutShort = request.void && this.link.hasSignedOut;
        if (isCutShort) this.#carryOnAtSignIn(unsent);
        if (isCutShort || this.#isAnothers(unsent)) {
          const doubt = mayHaveLeft ? " It may have been logged: see the history." : "";
          throw new Error(`${name} is no longer being sent, as the run or the user has changed.${doubt}`);
        }
        if (!mayHaveLeft) {
          const christen = () => this.#waitForRanks(unsent).then(() => this.#christen(record));
          await unlessInterrupted(ahead ? this.#waitFor(ahead) : christen());
          continue;
        }
        if (record?.request.void && this.link.up) tell(`Asking the log to withdraw ${name}…`, "warn");
        const ack = await unlessInterrupted(this.link.ask("Submit", request));
        if (ack) return ack.index;
        unsent.inDoubt = true;
      } catch (error) {
        if (!(error instanceof Failure)) throw error;
        if (error.final) throw request.void ? unlogged() : error;
        if (!PASSING.includes(error.code)) {
          if (unsent.inDoubt && request.born !== undefined)
            error.message += ". An earlier copy may have been logged: see the history";
          throw error;
        }
        unsent.inDoubt ||= error.code === "unavailable" && request.born !== undefined;
        const doing = outbox.whyWithdrawn(client) ? "to withdraw" : "to send";
        tell(`Still trying ${doing} ${name}, as ${error.message}. It will apply at most once.`, "warn");
        await unlessInterrupted(sleep(error.retryMs));
      }
    }
  }

  /** A resumed job's gateway may be up before its ranks, and would refuse the command as one for a run that has ended. */
  async #waitForRanks({ job }) {
    if (!this.link.up) throw lost();
    if (this.link.session.job === job) return;
    const { state } = await this.link.ask("Inspect", { connected: false });
    if (["waiting", "ended"].includes(state))
      throw new Failure({ code: "unavailable", message: "the run has yet to be resumed" });
  }

  /** A command leaves only with a position in the log, and one that has been withdrawn is never given one. */
  async #christen({ request: { client }, file }) {
    const series = file && JSON.parse(await this.link.post("console/series", file));
    const born = await this.link.position();
    return outbox.update(client, (record) => {
      if (record.request.void || record.request.born !== undefined) return;
      Object.assign(record.request, series, { born });
      delete record.file;
    });
  }

  /** Throws while another tab is sending the earlier command. If no tab can, this one settles it in the log. */
  async #waitFor(record) {
    const [{ client }, full] = [record.request, inFull(record.request)];
    if (this.#ahead.client !== client) this.#ahead = { client, unanswered: 0 };
    this.#tabs.postMessage({ called: client });
    const isOursToSend = this.#ahead.isSignedOut && !this.#ahead.unanswered; // An older answer's tab may have gone.
    if (++this.#ahead.unanswered > UNANSWERED_MAX) ({ record } = await outbox.withdraw(client, "overtaken"));
    else if (!record.request.void && !isOursToSend)
      throw new Failure({ code: "unavailable", message: `another tab is still sending ${nameOf(record.request)}` });
    let ack = null;
    try {
      if (record && !record.request.void) ({ record } = await this.#christen(record));
      if (record?.request.born !== undefined) ack = await this.link.ask("Submit", record.request);
    } catch (error) {
      if (!error.final && PASSING.includes(error.code)) throw error;
      if (!error.final || !record.request.void) this.on.noted(`Another tab's ${full}: ${error.message}`);
      if (!error.final) return outbox.remove(client);
    }
    const why = outbox.whyWithdrawn(client);
    if (ack && why) this.on.noted(`Too late to withdraw ${full}: it is #${ack.index}.`);
    else if (record && why === "overtaken")
      this.on.noted(`Withdrawn: ${full}, since ${WHY.overtaken}. It will never apply.`);
    await outbox.remove(client);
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
