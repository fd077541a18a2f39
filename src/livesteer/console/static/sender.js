// Sending a command exactly once. It keeps one identity, and is repeated until the log has answered.
//
// Until then the tab's storage holds it, so that a reload or a duplicate of the tab carries on. The outbox alone says
// whether it may be sent: not before the browser's earlier commands are settled, and not once it has been withdrawn.

import { brief } from "./format.js";
import { fate } from "./history.js";
import { Failure, sleep } from "./link.js";
import * as outbox from "./outbox.js";
import { encode, encodeMessage, parse, randomName } from "./wire.js";

const PASSING = ["unavailable", "overloaded"];
const STORED = "unsent";
const ENDED_REST_MS = 2000;
const TOUCH_MS = 1000;
const ABANDONED_MS = 10_000; // without a touch, after which a command's tab counts as closed or signed out
const PROMPT_MS = 500; // A command that takes longer to be logged is shown, with Withdraw.
const WHY = {
  pressed: "you pressed Withdraw",
  overtaken: "its tab was closed, reloading, asleep or signed out for 10 s while another tab had a later command",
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
  #unsent = null; // {run_id, user, request, timeUnit, inDoubt, position}
  #awaited = new Map(); // from the index of each logged command whose outcome is to come, to what it says
  #interrupt = () => {}; // ends the wait for the gateway

  constructor(link, on) {
    Object.assign(this, { link, on });
    link.addEventListener("up", () => outbox.forgetOtherRuns(link.session.run_id), { once: true });
    addEventListener("storage", () => this.busy && on.changed()); // Another tab may have withdrawn it.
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

  /** Resolves to whether the command was logged. Throws if it is not even tried. `call` is part of a Submit. */
  async send(call, timeUnit, begun = this.on.begun) {
    if (this.busy) throw new Error("Not sent: an earlier command is still being sent");
    const client = randomName();
    const seen = this.link.shown;
    const request = { client, seq: 1, ...call, seen };
    encodeMessage({ ...request, room: " ".repeat(1024) }); // Whatever is added, it must be possible to withdraw it.
    // After any other command, by anybody, the same words may put a value back.
    const newest = Math.max(this.link.status?.logged ?? 0, ...this.#awaited.keys());
    if (this.#awaited.get(newest) === contentOf(request))
      throw new Error(`Not sent again: the same command was still waiting, as #${newest}`);
    const { run_id, user, position } = this.link.session;
    const unsent = { run_id, user, request, timeUnit, inDoubt: false, position };
    return this.#deliver(unsent, begun, () => outbox.add({ run_id, user, request }));
  }

  /** Carries on with a command that the page was sending when it was last loaded. */
  resume() {
    const stored = sessionStorage.getItem(STORED);
    if (stored) this.#deliver({ ...parse(stored), inDoubt: true }, this.on.begun);
  }

  /** Asks the log to refuse the command, unless it already has it. */
  async withdraw() {
    if (this.#unsent) await outbox.withdraw(this.#unsent.request.client, "pressed");
    this.#interrupt();
    this.on.changed();
  }

  async #deliver(unsent, begun, prepare = () => {}) {
    const { client } = unsent.request;
    const tell = begun(nameOf(unsent.request));
    const touch = () => outbox.update(client, (record) => void (record.touched = Date.now()));
    const touching = setInterval(() => this.link.isSignedOut || touch(), TOUCH_MS);
    const delaying = setTimeout(() => ((this.#isDelayed = true), this.on.changed()), PROMPT_MS);
    this.#unsent = unsent;
    tell("Sending…", "quiet");
    this.on.changed();
    try {
      await prepare();
      sessionStorage.setItem(STORED, encode(unsent));
      await touch();
      const index = await this.#repeat(unsent, tell);
      const tellFate = (text, tone, isLast) =>
        outbox.whyWithdrawn(client) === "pressed"
          ? tell(`Too late to withdraw: ${text}`, "bad", isLast)
          : tell(text, tone, isLast);
      this.#follow(index, unsent, tellFate).catch((error) => tellFate(`#${index}: ${error.message}`, "bad", true));
      return true;
    } catch (error) {
      tell(error.message, "bad", true);
      return false;
    } finally {
      clearInterval(touching);
      clearTimeout(delaying);
      sessionStorage.removeItem(STORED);
      // Another user's record stays, so that their next command waits until this one can't come any more.
      if (!this.#isAnothers(unsent)) await outbox.remove(client).catch(reportError);
      [this.#unsent, this.#isDelayed] = [null, false];
      this.on.changed();
    }
  }

  #isAnothers({ run_id, user }) {
    const { session } = this.link;
    return Boolean(session) && (session.run_id !== run_id || session.user !== user);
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
        const { record, ahead } = await outbox.update(client, () => {});
        // With no record, another tab has settled it. Only the log can say how, and a void copy asks without risk.
        request = record?.request ?? { ...request, born: unsent.position, void: true };
        const mayHaveLeft = request.born !== undefined;
        if (request.void && !mayHaveLeft) throw unlogged();
        if (this.#isAnothers(unsent)) {
          const doubt = mayHaveLeft ? " It may have been logged: see the history." : "";
          throw new Error(`${name} is no longer being sent, as the run or the user has changed.${doubt}`);
        }
        if (!mayHaveLeft) {
          await unlessInterrupted(ahead ? this.#waitFor(ahead) : this.#christen(client));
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
          if (unsent.inDoubt) error.message += ". An earlier copy may have been logged: see the history";
          throw error;
        }
        unsent.inDoubt ||= error.code === "unavailable" && request.born !== undefined;
        const doing = outbox.whyWithdrawn(client) ? "to withdraw" : "to send";
        tell(`Still trying ${doing} ${name}, as ${error.message}. It will apply at most once.`, "warn");
        await unlessInterrupted(sleep(error.retryMs));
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
    const { record } = await outbox.withdraw(request.client, "overtaken");
    let ack = null;
    try {
      if (record?.request.born !== undefined) ack = await this.link.ask("Submit", record.request);
    } catch (error) {
      if (!error.final && PASSING.includes(error.code)) throw error;
      if (!error.final) return outbox.remove(request.client);
    }
    if (record && !ack && outbox.whyWithdrawn(request.client) === "overtaken")
      this.on.noted(`Withdrawn: ${inFull(request)}, since ${WHY.overtaken}. It will never apply.`);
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
