// Joining the panels to one connection.

import { checkAddress, keepAddress, viewInAddress } from "./address.js";
import { apart } from "./dom.js";
import { declare } from "./entries.js";
import { offerGis } from "./gis.js";
import { showConnected, showState, showStatus } from "./health.js";
import { History } from "./history.js";
import { Kept } from "./kept.js";
import { Link } from "./link.js";
import { MapView } from "./map.js";
import { asForgotten, orderOf } from "./orders.js";
import { offerPausing } from "./pausing.js";
import { Plots } from "./plots.js";
import { poll } from "./poll.js";
import { showRun } from "./run.js";
import { offerSignIn } from "./signin.js";
import { Steer } from "./steer.js";
import { encode } from "./wire.js";

const SILENCE_MS = 1500;
const CONNECTED_MS = 5000; // between askings of who is connected

const link = new Link();
const map = new MapView(link);
const plots = new Plots(link, map);
const steer = new Steer(link, map, () => (status.wake(), map.poller.wake()));
const log = new History(link, map, (index) => steer.open(null, "run/cancel", { index }));
const kept = new Kept(link, map, plots, steer);
const showPausing = offerPausing(link, steer);
let declared = [];
let listed = { version: "", orders: [] };
let awaitedView = viewInAddress(); // until the run's objects are known
let countedAt = -Infinity;

offerGis(link, map);
log.onMarks = (commands) => plots.mark(commands);
plots.onRecord = (object, view, texts) => steer.open(object, `record/${view}`, texts);

const showSilence = () => link.up && (showState("not answering"), link.noteSilence(true));
const status = poll(link, 700, readStatus, showSilence);

async function readStatus() {
  const silence = setTimeout(showSilence, SILENCE_MS);
  const connected = performance.now() > countedAt + CONNECTED_MS;
  const answer = await link.ask("Inspect", { connected }).finally(() => clearTimeout(silence));
  link.noteStatus(answer);
  showStatus(answer, declared);
  showPausing(answer);
  if (connected) countedAt = performance.now();
  if (answer.connected) showConnected(answer.connected);
  if (link.ownApplied > listed.applied) catalogue.wake();
  log.poller.wake();
}

const catalogue = poll(link, 3000, async () => {
  if (!link.status) return 0;
  // With no ranks, the gateway waits for most of the time that it is given before it turns to its store.
  const { objects } = await link.ask("Describe", { timeout_s: 2 });
  const timeUnit = objects.find((spec) => spec.time_unit)?.time_unit ?? ""; // A run has one clock.
  for (const spec of objects) Object.assign(spec, { time_unit: timeUnit, traits: link.session.traits[spec.kind] });
  const fresh = await listOrders();
  const indices = ({ orders }) => orders.map((it) => [it.index, it.isForgotten, it.stopped_step]).join();
  if (encode(objects) !== encode(declared) || indices(fresh) !== indices(listed)) {
    const view = awaitedView;
    awaitedView = null;
    if (!link.isSignedOut) showRun(link.session, timeUnit);
    apart("The map", () => map.setObjects(objects, fresh.orders));
    if (view) checkAddress(view, link.session.run_id, fresh.orders);
    if (view) apart("The address's view", () => map.show(view));
    declare(objects);
    log.setObjects(objects);
    apart("The form", () => steer.setObjects(objects));
    kept.setObjects(objects, fresh.orders);
    await plots.setObjects(objects, fresh.orders, view?.plots);
    status.wake();
  }
  declared = objects;
  listed = fresh;
});

/** Only a command or a resume can change them, or a stop, which the status has as a problem. */
async function listOrders() {
  const { attempt, applied, state, problems } = link.status;
  const version = encode([attempt, applied, state, problems]);
  if (version === listed.version) return listed;
  // Those that were forgotten are read from the log, and the page must work without that.
  const whole = await link.ask("ListOrders", { timeout_s: 2, forgotten: true }).catch(() => null);
  const live = (whole ?? (await link.ask("ListOrders", { timeout_s: 5 }))).orders.map(orderOf);
  const isGone = ({ kind, index }) => kind !== "define" && !live.some((order) => order.index === index);
  // A resumed run will come to these again, and their viewers wait for that.
  const isBetweenAttempts = !["running", "paused", "ended"].includes(state); // `applied` is still the last one's.
  const isAhead = ({ index }) => isBetweenAttempts || (attempt > 1 && index > applied);
  live.push(...listed.orders.filter((order) => isGone(order) && !order.isForgotten && isAhead(order)));
  const forgotten = (whole ? whole.forgotten.map(orderOf).toReversed() : listed.orders).filter(isGone);
  return { version: whole && version, applied, orders: [...live, ...forgotten.map(asForgotten)] };
}

link.addEventListener("up", () => [status, catalogue, map.poller].forEach((poller) => poller.wake()));
link.addEventListener("down", () => showState("reconnecting"));

offerSignIn(link, () => steer.sender.leave());
steer.resume();
keepAddress(() => declared.length && map.spec && { ...map.view, plots: plots.sources, run: link.session.run_id });
