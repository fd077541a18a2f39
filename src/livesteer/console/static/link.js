// The connection to the gateway. It logs in, matches answers to requests, and reconnects until its login is refused.

import { Login } from "./login.js";
import { WHY_UNSEALED, sealer } from "./seal.js";
import { decode, encode, encodeMessage } from "./wire.js";

const TIMEOUT_S = 5;
const PATIENCE_S = 2; // for a query, beside the steps that it may wait for
const QUERY_S_MAX = 300;
const GRACE_S = 10; // past a request's own deadline, after which the socket counts as dead
const POST_S = 60;
const RETRY_MS_MAX = 3000;
const SIGNED_OUT = "You have signed out.";

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export class Failure extends Error {
  constructor({ code, message, final = false, retry_after_s = null, entries = [] }) {
    super(message);
    Object.assign(this, { code, final, entries, retryMs: 1000 * (retry_after_s ?? 0.5) });
  }
}

export const lost = () => new Failure({ code: "unavailable", message: "the gateway can't be reached" });

/**
 * Events: "up" once logged in, "down", "silence" as that begins or ends, "resumed" at a new attempt, and
 * "refused" with the reason as its detail.
 */
export class Link extends EventTarget {
  session = null;
  isSignedOut = false; // until the user gives a link or token that is accepted
  status = null; // The newest.
  onOffer = () => {}; // It is given the user and secret of another tab, after `askOtherTabs`.
  onEnding = () => {}; // It is given why the gateway has yet to end a session, or "".
  #login = new Login({ ended: () => this.#refuse(SIGNED_OUT), offered: (...offer) => this.onOffer(...offer) });
  #socket = null;
  #up = false;
  #isSilent = false;
  #waiting = new Map();
  #subscriptions = new Map();
  #nextId = 1;
  #retry;
  #retryMs = 0;
  #ending; // A sign-in waits for this, or it would join the visit that is being ended.
  #endAgain;
  #seen = [0, -1, 0];

  /** With null for a ticket or token, the tab goes on with its own session. */
  open(secret, givenAt = Date.now()) {
    if (secret === "") return this.#refuse("that link is cut short");
    if (secret !== null) this.#login.give(secret, givenAt);
    this.#connect();
  }

  /** It signs out all of this user's tabs. */
  signOut() {
    this.#login.endVisit(this.session.user);
    this.#refuse(SIGNED_OUT);
  }

  /** Whether the user chose to, unlike one whose session has lapsed. */
  get hasSignedOut() {
    return this.#login.refusal === SIGNED_OUT;
  }

  async #endSessions() {
    const failure = await this.#login.endSessions().catch((error) => error);
    clearTimeout(this.#endAgain);
    if (failure) this.#endAgain = setTimeout(() => this.#endSessions(), RETRY_MS_MAX);
    this.onEnding(failure?.message ?? "");
  }

  askOtherTabs() {
    this.#login.askOtherTabs();
  }

  #connect() {
    clearTimeout(this.#retry);
    if (this.#socket?.onclose) this.#close();
    if (this.#login.hasEnded) this.#login.refused(SIGNED_OUT);
    this.#ending = this.#endSessions();
    if (!this.#login.secret) {
      this.isSignedOut = true;
      return this.dispatchEvent(new CustomEvent("refused", { detail: this.#login.refusal }));
    }
    const address = new URL("api/ws", location.href);
    address.protocol = address.protocol.replace("http", "ws");
    const sealed = sealer();
    const socket = (this.#socket = new WebSocket(address));
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.#logIn(sealed);
    socket.onmessage = (event) => this.#receive(decode(event.data));
    socket.onclose = () => this.#drop();
  }

  get up() {
    return this.#up;
  }

  /** Why nothing on the page is updating, or "". */
  get outage() {
    return !this.#up ? lost().message : this.#isSilent ? "the gateway is not answering" : "";
  }

  /** Why replies wait, while a resumed run is behind a command of the page's own, or "". */
  get awaitedRepeat() {
    const { attempt, applied, state } = this.status ?? {};
    const isBehind = attempt > 1 && state === "running" && applied < this.ownApplied;
    return isBehind
      ? `the resumed run has yet to repeat your command #${this.ownApplied}; reload to watch it catch up`
      : "";
  }

  noteSilence(isSilent) {
    if (isSilent === this.#isSilent) return;
    this.#isSilent = isSilent;
    this.dispatchEvent(new Event("silence"));
  }

  onOutage(listener) {
    for (const type of ["up", "down", "silence"]) this.addEventListener(type, listener);
  }

  ask(type, fields = {}) {
    return this.#up ? this.#send(type, fields) : Promise.reject(lost());
  }

  /** Resolves to the text of the answer. It is for what a socket's message can't hold. */
  async post(route, body) {
    if (!this.#up) throw lost();
    const headers = { Authorization: `Bearer ${this.#login.secret}` };
    const options = { method: "POST", headers, body: encode(body), signal: AbortSignal.timeout(1000 * POST_S) };
    const response = await fetch(`api/${route}`, options).catch(() => Promise.reject(lost()));
    const text = await response.text().catch(() => Promise.reject(lost()));
    if (!response.ok) throw text.startsWith("{") ? new Failure(JSON.parse(text)) : lost();
    return text;
  }

  /** A track's reply. If the run has hung or died, it is the gateways' last copy. */
  tracked(args) {
    return this.ask("Query", { object: "", view: "tracked", args, timeout_s: this.#timeout(10), last_kept: true });
  }

  /** A view's reply, which may be partial but is never older than one that came before it. */
  async query(object, view, args = {}, patienceS = PATIENCE_S) {
    const timeout_s = this.#timeout(patienceS);
    const reply = await this.ask("Query", { object, view, args, timeout_s, seen: this.#seen });
    this.#note(reply);
    return reply;
  }

  /**
   * The replies to several questions, each {object, view, args}, all from one step. A run that has hung or died answers
   * from the last step that it kept, and then a reply says if it `isOld`.
   */
  async queryAll(questions, patienceS = PATIENCE_S) {
    const [seen, timeout_s] = [this.#seen, this.#timeout(patienceS)];
    const { replies } = await this.ask("QueryAll", { questions, timeout_s, seen, last_kept: true });
    const [{ attempt, step, index }] = replies;
    this.#note(replies[0]);
    return replies.map((reply) => ({ ...reply, isOld: (attempt === seen[0] && step < seen[1]) || index < seen[2] }));
  }

  /** Whether the run is going on from this reply, which shows all of the page's commands. */
  isCurrent({ attempt, index, ended }) {
    const { status } = this;
    return this.#up && !ended && status?.state === "running" && attempt === status.attempt && index >= this.#seen[2];
  }

  /** Calls `onUpdate` with the replies of steps after that of `last`, or with null at a failure. Returns how to cancel. */
  subscribeAll(questions, interval_s, last, onUpdate) {
    const id = this.#nextId++;
    const missing = last.missing.flatMap((gap) => gap.ranks).sort((a, b) => a - b);
    const after = [last.attempt, last.step, last.ordinal, last.index, missing];
    const timeout_s = this.#timeout(PATIENCE_S);
    this.#socket.send(encodeMessage({ type: "SubscribeAll", id, questions, interval_s, after, timeout_s }));
    this.#subscriptions.set(id, onUpdate);
    return () => this.#subscriptions.delete(id) && this.#socket.send(encodeMessage({ type: "Cancel", id }));
  }

  /** Ranks may have to answer, which they do only between steps. */
  #timeout(patienceS) {
    return Math.min(QUERY_S_MAX, patienceS + 3 * (this.status?.step_s ?? 0));
  }

  noteStatus(status) {
    const isResumed = this.status && status.attempt > this.status.attempt;
    this.status = status;
    this.noteSilence(false);
    if (isResumed) this.dispatchEvent(new Event("resumed"));
  }

  /** The newest step that the page has shown, in a reply or in the header. A command never applies before it. */
  get shown() {
    const { attempt = 0, step } = this.status ?? {};
    const [seenAttempt, seenStep] = this.#seen;
    if (attempt === seenAttempt) return [attempt, Math.max(step ?? -1, seenStep), 0];
    return attempt > seenAttempt ? [attempt, step ?? -1, 0] : [seenAttempt, seenStep, 0];
  }

  /** Replies will show this command of the page's own, even after a resume. They wait for nobody else's. */
  noteApplied(index) {
    this.#seen = this.#seen.with(2, Math.max(index, this.#seen[2]));
  }

  get ownApplied() {
    return this.#seen[2];
  }

  #note({ attempt, step }) {
    const [oldAttempt, oldStep, index] = this.#seen;
    if (attempt > oldAttempt || (attempt === oldAttempt && step > oldStep)) this.#seen = [attempt, step, index];
  }

  async position() {
    return (await this.ask("Login", { token: this.#login.secret })).position;
  }

  async #logIn(sealed) {
    const socket = this.#socket;
    try {
      await this.#ending;
      const { secret } = this.#login;
      const token = secret && (await sealed(secret));
      if (!socket.onclose) return; // It has been closed meanwhile.
      if (!token) return this.#refuse(WHY_UNSEALED);
      const session = await this.#send("Login", { token, is_page: true });
      if (this.#login.hasEnded) return this.#refuse(SIGNED_OUT);
      this.#login.accepted(session);
      // Nothing shown or unsent may carry over to another run or user.
      const differs = (name) => this.session && session[name] !== this.session[name];
      if (["run_id", "user", "can_steer"].some(differs)) return location.reload();
      [this.session, this.isSignedOut, this.#up, this.#retryMs] = [session, false, true, 0];
      this.dispatchEvent(new Event("up"));
    } catch (error) {
      if (error.code === "unauthorized") this.#refuse(error.message);
      else if (socket.onclose) this.#drop();
    }
  }

  #send(type, fields) {
    return new Promise((resolve, reject) => {
      const id = this.#nextId++;
      this.#socket.send(encodeMessage({ type, id, ...fields }));
      const timer = setTimeout(() => this.#drop(), 1000 * ((fields.timeout_s ?? TIMEOUT_S) + GRACE_S));
      this.#waiting.set(id, { resolve, reject, timer });
    });
  }

  #receive(message) {
    if (message.id === 0 && message.code === "unauthorized") return this.#refuse(message.message);
    if (this.#subscriptions.has(message.id) && message.type !== "Ack") {
      if (message.replies) this.#note(message.replies[0]);
      return this.#subscriptions.get(message.id)(message.replies ?? null);
    }
    const waiter = this.#waiting.get(message.id);
    if (!waiter) return;
    this.#waiting.delete(message.id);
    clearTimeout(waiter.timer);
    if (message.type === "Failure") waiter.reject(new Failure(message));
    else waiter.resolve(message);
  }

  #close() {
    Object.assign(this.#socket, { onopen: null, onmessage: null, onclose: null }).close();
    this.#up = false;
    for (const { reject, timer } of this.#waiting.values()) {
      clearTimeout(timer);
      reject(lost());
    }
    this.#waiting.clear();
    const subscribed = [...this.#subscriptions.values()];
    this.#subscriptions.clear();
    for (const onUpdate of subscribed) onUpdate(null);
  }

  #refuse(reason) {
    this.#login.refused(this.#login.hasEnded ? SIGNED_OUT : reason);
    this.#connect();
  }

  #drop() {
    this.#close();
    this.dispatchEvent(new Event("down"));
    this.#retryMs = Math.min(RETRY_MS_MAX, 2 * this.#retryMs + 200);
    this.#retry = setTimeout(() => this.#connect(), this.#retryMs * (0.5 + Math.random() / 2));
  }
}
