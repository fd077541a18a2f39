// What the page logs in with. It trades a link's ticket, or a token, for a session key, and keeps only that.
//
// 1. A tab has one secret, and nothing to fall back on. If that is refused, the tab is signed out.
// 2. Only the tab's own storage holds it. A new tab gets it from an open one, and only if the user chooses so.
// 3. Signing out ends that user's visit, and with it the sessions of all their tabs, even closed ones that are restored.
// 4. The browser keeps each session's receipt, which can only end it. It hands them in until a gateway has logged that.
// 5. Other ports of the same host have their own storage, and learn of a signing out by a cookie, which holds no secret.
//
// The key is of no use once the gateway's port has been let go, so a stranger who takes the port gains nothing from it.
// Over HTTPS the browser checks who listens, so there a token is traded for a key that lasts as long as the run.

import { randomName } from "./wire.js";

const IS_TLS = location.protocol === "https:";
const ENDING_MS = 4000;
const RECEIPTS_MAX = 100; // in one request
const visitOf = (user) => `visit/${user}`;
const RECEIPT = "receipt/"; // and the receipt. Its value is its visit.
const WATCHED = "watched/"; // and the user. Its value is the cookie as it was when they signed in.
const WATCH_MS = 1000;
const COOKIE = "signed-out."; // and the run and the user
const COOKIE_S = 30 * 86400;
const COOKIES_MAX = 20; // Every server on the host is sent them all, and may refuse a header of a hundred.

/** With its name and "=", which is all of it if there is none. */
const cookieNamed = (name) => document.cookie.split("; ").find((it) => it.startsWith(`${name}=`)) ?? `${name}=`;
const nameIn = (cookie) => cookie.split("=")[0];

/** A browser lists its cookies oldest first. */
function tellOtherPorts(name) {
  const names = document.cookie.split("; ").map(nameIn);
  const others = names.filter((it) => it.startsWith(COOKIE) && it !== name);
  for (const old of others.slice(0, 1 - COOKIES_MAX)) document.cookie = `${old}=; max-age=0`;
  document.cookie = `${name}=${randomName()}; max-age=${COOKIE_S}; samesite=strict`;
}

function forgetVisit(user) {
  for (const name of [visitOf(user), WATCHED + user]) localStorage.removeItem(name);
}

function forgetVisitsEndedElsewhere() {
  for (const [name, before] of Object.entries(localStorage).filter(([name]) => name.startsWith(WATCHED))) {
    const now = cookieNamed(nameIn(before));
    if (now !== before && !now.endsWith("=")) forgetVisit(name.slice(WATCHED.length));
  }
}

/** The ticket or token in an address, or null if it has none. */
export function secretIn(address) {
  const fields = new URLSearchParams(address.trim().split("#")[1]);
  return fields.get("ticket") ?? fields.get("token");
}

export class Login {
  #given = null; // It has been neither accepted nor refused yet.
  #givenAt = 0;
  #tabs = new BroadcastChannel("logins");

  /** `on` has ended(), for a signing out in another tab, and offered(user, secret), which answers `askOtherTabs`. */
  constructor(on) {
    addEventListener("storage", () => this.hasEnded && on.ended());
    forgetVisitsEndedElsewhere();
    setInterval(() => (forgetVisitsEndedElsewhere(), this.hasEnded && on.ended()), WATCH_MS);
    this.#tabs.onmessage = ({ data }) => {
      const { user } = sessionStorage;
      if (data) on.offered(data.user, data.secret);
      else if (user && this.secret) this.#tabs.postMessage({ user, secret: this.secret });
    };
  }

  get secret() {
    return this.#given ?? (this.hasEnded ? null : sessionStorage.secret);
  }

  /** Why the tab is signed out, which a reload doesn't change. It is empty in a new tab. */
  get refusal() {
    return sessionStorage.refusal ?? "";
  }

  give(secret, at) {
    this.refused("");
    [this.#given, this.#givenAt] = [secret, at];
  }

  accepted({ run_id, user, key, lasting_key, receipt }) {
    if (this.#given === null && !lasting_key) return; // The tab has logged in with its own key.
    forgetVisitsEndedElsewhere();
    localStorage[WATCHED + user] = cookieNamed(`${COOKIE}${run_id}.${encodeURIComponent(user)}`);
    const visit = (localStorage[RECEIPT + receipt] = localStorage[visitOf(user)] ??= randomName());
    Object.assign(sessionStorage, { user, secret: (IS_TLS && lasting_key) || key, visit });
    this.#given = null;
  }

  refused(reason) {
    this.#given = null;
    for (const name of ["user", "secret", "visit"]) sessionStorage.removeItem(name);
    sessionStorage.refusal = reason;
  }

  endVisit(user) {
    localStorage.signedOutAt = Date.now();
    const watched = localStorage[WATCHED + user];
    if (watched) tellOtherPorts(nameIn(watched));
    forgetVisit(user);
  }

  /** Has the gateway end the sessions of visits that are over. Throws if it can't. */
  async endSessions() {
    const stored = Object.entries(localStorage);
    const visits = stored.filter(([name]) => name.startsWith(visitOf(""))).map(([, visit]) => visit);
    const over = stored.filter(([name, visit]) => name.startsWith(RECEIPT) && !visits.includes(visit));
    while (over.length) {
      const names = over.splice(0, RECEIPTS_MAX).map(([name]) => name);
      const body = JSON.stringify(names.map((name) => name.slice(RECEIPT.length)));
      const options = { method: "POST", body, keepalive: true, signal: AbortSignal.timeout(ENDING_MS) };
      const response = await fetch("sign-out", options).catch(() => null);
      if (!response?.ok) throw new Error((await response?.json().catch(() => null))?.message ?? "it can't be reached");
      for (const name of names) localStorage.removeItem(name);
    }
  }

  askOtherTabs() {
    this.#tabs.postMessage(null);
  }

  /** Whether its user has signed out, in any tab. A sign-in has no user yet, so anybody's signing out ends it. */
  get hasEnded() {
    const endedAt = Number(localStorage.signedOutAt);
    if (this.#given !== null) return this.#givenAt < endedAt && endedAt <= Date.now();
    const { user, visit } = sessionStorage;
    return user !== undefined && localStorage[visitOf(user)] !== visit;
  }
}
