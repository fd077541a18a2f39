// Sending a command exactly once. It keeps one identity, and is repeated until the log has answered.
//
// Until then the tab's storage holds it, so that a reload carries on, and no other is sent, which keeps the order.

import { fate } from "./history.js";
import { Failure, sleep } from "./link.js";
import { encode, parse } from "./wire.js";

const PASSING = ["unavailable", "overloaded"];
const MESSAGE_BYTES_MAX = (1 << 20) - 1024; // A gateway hangs up on more, so it would be repeated for ever.
const STORED = "unsent";

/** `on` has told(text, tone), changed() for `busy` and `delayed`, and settled(). */
export class Sender {
  delayed = false;
  #unsent = null; // {run_id, user, request, timeUnit, inDoubt}
  #awaited = new Map(); // from the index of each logged command whose outcome is to come, to what it says
  #resumed = false;

  constructor(link, on) {
    Object.assign(this, { link, on });
  }

  get busy() {
    return Boolean(this.#unsent);
  }

  get waiting() {
    return this.busy || this.#awaited.size > 0;
  }

  /** Resolves once the command is logged, and throws if it never will be. */
  async send(spec, command, args) {
    const client = [...crypto.getRandomValues(new Uint32Array(3))].map((word) => word.toString(16)).join("-");
    const request = { client, seq: 1, object: spec.name, incarnation: spec.incarnation, command, args };
    if (new Blob([encode(request)]).size > MESSAGE_BYTES_MAX)
      throw new Error("The command is over 1 MiB. Send large arrays from the Python client");
    for (const [index, content] of this.#awaited)
      if (content === contentOf(request)) throw new Error(`Not sent again: the same command is waiting as #${index}`);
    const { run_id, user } = this.link.session;
    await this.#deliver({ run_id, user, request, timeUnit: spec.time_unit, inDoubt: false });
  }

  /** Carries on with a command that the page was sending when it was last loaded. */
  resume() {
    const stored = !this.#resumed && sessionStorage.getItem(STORED);
    this.#resumed = true;
    if (!stored) return;
    const [unsent, { run_id, user }] = [parse(stored), this.link.session];
    if (unsent.run_id === run_id && unsent.user === user)
      return this.#deliver({ ...unsent, inDoubt: true }).catch((error) => this.on.told(error.message, "bad"));
    sessionStorage.removeItem(STORED);
    const { object, command } = unsent.request;
    this.on.told(`${object}.${command} is no longer being sent, as the run or the user has changed.`, "bad");
  }

  /** Asks the log to refuse the command, unless it already has it. */
  withdraw() {
    if (!this.#unsent) return;
    this.#unsent.request.void = true;
    this.#store();
  }

  async #deliver(unsent) {
    this.#unsent = unsent;
    this.on.told("Sending…", "quiet");
    this.on.changed();
    try {
      this.#store();
      const index = await this.#repeat(unsent);
      this.#follow(index, unsent).catch((error) => this.on.told(`#${index}: ${error.message}`, "bad"));
    } finally {
      [this.#unsent, this.delayed] = [null, false];
      sessionStorage.removeItem(STORED);
      this.on.changed();
    }
  }

  #store() {
    sessionStorage.setItem(STORED, encode(this.#unsent));
  }

  async #repeat(unsent) {
    const { request } = unsent;
    const withdrawn = new Error("Withdrawn. It will never apply.");
    for (;;) {
      if (request.void && request.born === undefined) throw withdrawn; // No copy has left the page.
      try {
        request.born ??= await this.link.position();
        this.#store();
        return (await this.link.ask("Submit", request)).index;
      } catch (error) {
        if (!(error instanceof Failure)) throw error;
        if (error.final) throw request.void ? withdrawn : error;
        if (!PASSING.includes(error.code)) {
          if (unsent.inDoubt) error.message += ". An earlier copy may have been logged: see the history";
          throw error;
        }
        unsent.inDoubt ||= error.code === "unavailable" && request.born !== undefined;
        const doing = request.void ? "to withdraw" : "to send";
        const name = `${request.object}.${request.command}`;
        this.on.told(`Still trying ${doing} ${name}, as ${error.message}. It will apply at most once.`, "warn");
        this.delayed = true;
        this.on.changed();
        await sleep(error.retryMs);
      }
    }
  }

  /** Waits for as long as it takes. Afterwards, the link's queries show the effect. */
  async #follow(index, { request, timeUnit }) {
    this.#awaited.set(index, contentOf(request));
    this.on.told(`#${index} logged`, "quiet");
    try {
      const { attempt, outcome } = await this.#outcome(index, request);
      if (outcome.step !== null) this.link.note(attempt, outcome.step, index);
      const { text, clock, tone, detail } = fate(outcome, timeUnit);
      this.on.told(`#${index} ${text}${clock && `, ${clock}`}${detail && `: ${detail}`}`, tone);
    } finally {
      this.#awaited.delete(index);
    }
    this.on.settled();
  }

  async #outcome(index, { client, seq }) {
    for (;;) {
      try {
        return await this.link.ask("Await", { index, client, seq, timeout_s: 10 });
      } catch (error) {
        if (!PASSING.includes(error.code)) throw error;
        await sleep(error.retryMs);
      }
    }
  }
}

const contentOf = ({ object, command, args }) => encode([object, command, args]);
