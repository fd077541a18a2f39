// Logging in, and joining the panels to one connection.

import { byId } from "./dom.js";
import { showState, showStatus } from "./health.js";
import { History } from "./history.js";
import { Link } from "./link.js";
import { secretIn } from "./login.js";
import { MapView } from "./map.js";
import { Plots } from "./plots.js";
import { poll } from "./poll.js";
import { Steer } from "./steer.js";
import { encode } from "./wire.js";

const SILENCE_MS = 1500;

const link = new Link();
const log = new History(link);
const map = new MapView(link);
const plots = new Plots(link, map);
const steer = new Steer(link, map, () => (status.wake(), map.poller.wake()));
let declared = [];

const showSilence = () => link.up && showState("not answering");
const status = poll(link, 700, readStatus, showSilence);

async function readStatus() {
  const silence = setTimeout(showSilence, SILENCE_MS);
  const answer = await link.ask("Inspect").finally(() => clearTimeout(silence));
  link.noteStatus(answer);
  showStatus(answer, declared);
  records.wake();
}

// The log may hang by itself, and must not hold up the status.
const records = poll(link, 3000, async () => {
  if (link.status) await log.follow(link.status, declared[0]?.time_unit);
});

const catalogue = poll(link, 3000, async () => {
  const { objects } = await link.ask("Describe", { timeout_s: 5 });
  const timeUnit = objects.find((spec) => spec.time_unit)?.time_unit ?? ""; // A run has one clock.
  for (const spec of objects) spec.time_unit = timeUnit;
  if (encode(objects) === encode(declared)) return;
  map.setObjects(objects);
  steer.setObjects(objects);
  await plots.setObjects(objects);
  declared = objects;
  status.wake();
});

function signOut(reason) {
  showState("signed out");
  document.querySelector("main").hidden = true;
  byId("login").hidden = false;
  byId("login-problem").textContent = reason;
}

/** The secret leaves the address, where it would be bookmarked or shown on a shared screen. */
function openAddress() {
  const secret = secretIn(location.hash);
  history.replaceState(null, "", location.pathname);
  link.open(secret);
}

link.addEventListener("up", () => {
  const { user, can_steer } = link.session;
  byId("user").textContent = can_steer ? user : `${user} (watching)`;
  document.querySelector("main").hidden = false;
  byId("login").hidden = true;
  for (const poller of [status, catalogue, map.poller]) poller.wake();
  steer.sender.resume();
});
link.addEventListener("down", () => showState("reconnecting"));
link.addEventListener("refused", (event) => signOut(event.detail));
addEventListener("hashchange", openAddress);
byId("login").onsubmit = (event) => {
  event.preventDefault();
  link.open(secretIn(byId("token").value));
  byId("token").value = byId("login-problem").textContent = "";
};

openAddress();
