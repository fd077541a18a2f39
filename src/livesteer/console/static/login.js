// What the page logs in with. It trades a link's ticket, or a token, for a session key, and keeps only that.
//
// The key is of no use once the gateway's port has been let go, so a stranger who takes the port gains nothing from it.
// Over HTTPS the browser checks who listens, so there a token is kept, and the page outlasts the job.

const STORED = "secret";
const IS_TLS = location.protocol === "https:";
const isTicket = (secret) => secret.startsWith("lst_");

/** The ticket or token in a link, or else the text itself. */
export function secretIn(text) {
  if (!text.includes("#")) return text.trim();
  const fields = new URLSearchParams(text.trim().split("#")[1]);
  return fields.get("ticket") ?? fields.get("token") ?? "";
}

export class Login {
  #untried = []; // The first is the one in use.

  /** A link works once, so the key that it gave is shared with the browser's other tabs, where it may be opened again. */
  begin(given = "") {
    const kept = [sessionStorage.getItem(STORED), localStorage.getItem(STORED)];
    this.#untried = [given, ...(given && !isTicket(given) ? [] : kept)].filter(Boolean);
  }

  get secret() {
    return this.#untried[0];
  }

  accepted(key) {
    if (isTicket(this.secret)) localStorage.setItem(STORED, key);
    this.#untried = [IS_TLS && !isTicket(this.secret) ? this.secret : key];
    sessionStorage.setItem(STORED, this.secret);
  }

  refused() {
    const secret = this.#untried.shift();
    for (const storage of [sessionStorage, localStorage])
      if (storage.getItem(STORED) === secret) storage.removeItem(STORED);
  }
}
