// The sign-in form, and who is signed in.

import { viewInAddress, writeAddress } from "./address.js";
import { byId, make, panels, say } from "./dom.js";
import { showState } from "./health.js";
import { secretIn } from "./login.js";
import { showRun } from "./run.js";

const UNREACHED = "The gateway can't be reached. The page signs in as soon as it can.";

/** `mayLeave` resolves to whether signing out goes ahead. */
export function offerSignIn(link, mayLeave) {
  /** The secret leaves the address, where it would be bookmarked or shown on a shared screen. */
  function openAddress(givenAt) {
    const secret = secretIn(location.hash);
    writeAddress(viewInAddress());
    link.open(secret, givenAt);
  }

  // An offer holds no secret. Taking it asks again, so that it fails once that user's tabs are closed or signed out.
  let chosen = null;
  function askOtherTabs(user = null) {
    chosen = user;
    byId("offers").replaceChildren();
    link.askOtherTabs();
  }
  link.onOffer = (user, secret) => {
    const text = `Continue as ${user}`;
    if (!link.isSignedOut || byId("login-problem").textContent) return;
    if (user === chosen) return ((chosen = null), link.open(secret));
    if ([...byId("offers").children].some((offer) => offer.textContent === text)) return;
    byId("offers").append(make("button", { type: "button", onclick: () => askOtherTabs(user) }, text));
  };

  link.addEventListener("up", () => show(link.session));
  link.addEventListener("refused", ({ detail: reason }) => {
    show(null);
    showState("signed out");
    byId("gis").close();
    byId("login-problem").textContent = reason;
    askOtherTabs();
  });
  link.addEventListener("down", () => link.isSignedOut && say(byId("connecting"), UNREACHED, "warn"));
  addEventListener("hashchange", () => (secretIn(location.hash) === null ? location.reload() : openAddress()));
  addEventListener("blur", () => (chosen = null));
  byId("sign-out").onclick = async () => (await mayLeave()) && link.signOut();
  link.onEnding = (problem) => say(byId("ending"), problem && `Still signing out at the gateway: ${problem}.`, "warn");
  byId("login").onsubmit = (event) => {
    event.preventDefault();
    const text = byId("token").value.trim();
    byId("token").value = byId("login-problem").textContent = "";
    chosen = null;
    link.open(secretIn(text) ?? text);
  };
  openAddress(Date.now() - performance.now()); // when the address was opened
}

function show(session) {
  showRun(session);
  say(byId("connecting"), "");
  byId("user").textContent = !session ? "" : session.can_steer ? session.user : `${session.user} (watching)`;
  document.body.classList.toggle("watching", !session?.can_steer);
  document.body.classList.toggle("signed-out", !session);
  panels.hidden = byId("sign-out").hidden = !session;
  if (!session) for (const id of ["vitals", "alarms", "run-fate"]) byId(id).replaceChildren();
  if (!session) panels.remove();
  else if (!panels.isConnected) byId("login").after(panels);
  byId("login").hidden = Boolean(session);
}
