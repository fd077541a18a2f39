// The run's progress in the header, and the health of the steering tree beside the map.

import { byId, describe, make, say } from "./dom.js";
import { clip, count, number, percent, quantity, rankList } from "./format.js";
import { isWhatIf } from "./run.js";

const TONES = { ok: "", silent: "warn" };
const toneOf = (state) => TONES[state] ?? "bad";
const SLOW_SHOWN = 4;
const ms = (seconds) => `${number(1000 * seconds, 3)} ms`;

/** The status's sentence about a resumed run that is repeating its past, if it is. */
export const catchingUp = ({ problems }) => problems.find((text) => text.startsWith("catching up"));

/** What to call a run that is catching up. */
export const repeater = () => (isWhatIf() ? "branch" : "resumed run");

export function showState(state) {
  byId("state").textContent = byId("state").dataset.state = state;
  document.body.classList.toggle("offline", ["reconnecting", "not answering"].includes(state));
}

export function showConnected({ connections, users, uncounted }) {
  const others = connections - users.reduce((sum, user) => sum + user.connections, 0);
  const lines = [
    ...users.map(
      (it) => `${it.name}${it.can_steer ? "" : " (watching)"}${it.connections > 1 ? ` ×${it.connections}` : ""}`,
    ),
    ...(others ? [`and ${others.toLocaleString("en")} more`] : []),
    ...(uncounted.length ? [`Not counting ${uncounted.join(", ")}`] : []),
  ];
  const [summary, list] = byId("people").children;
  summary.textContent = `${uncounted.length ? "≥ " : ""}${connections.toLocaleString("en")} connected`;
  list.replaceChildren(...lines.map((line) => make("li", {}, line)));
  byId("people").hidden = false;
}

export function showStatus(status, objects) {
  const { step, time, step_s, attempt, overhead, budget } = status;
  showState(status.state);
  say(byId("catching-up"), catchingUp(status) ? `The ${repeater()} is ${catchingUp(status)}.` : "");
  say(
    byId("trouble"),
    ["running", "paused"].includes(status.state) ? clip(unwell(status).join("; "), 60) : "",
    "badge",
  );
  const progress =
    step === null
      ? []
      : [
          ["step", String(step)],
          ["time", quantity(time, objects[0]?.time_unit, 6)],
          ["per step", `${number(1000 * step_s, 3)} ms`],
        ];
  const whole = status.ranks_reachable === status.ranks;
  const counted = objects.filter(({ name, traits }) => traits.item && name in status.pieces).slice(0, 3);
  const sizes = counted.map(({ name, traits }) => [
    clip(name, 20),
    `${whole ? "" : "≥ "}${count(status.pieces[name], traits.item, traits.items)}`,
  ]);
  describe(byId("vitals"), [...progress, ...(attempt > 1 ? [["attempt", String(attempt)]] : []), ...sizes]);
  const dead = status.dead_ranks.length;
  const reach = `${dead || status.ranks_reachable} of ${count(status.ranks, "rank")} ${dead ? "dead" : "reachable"}`;
  byId("health").replaceChildren(
    make("h2", {}, "Health", make("span", { className: whole && !dead ? "quiet" : "bad" }, reach)),
    ...(dead ? [make("p", { className: "bad" }, deaths(status))] : []),
    ...troubles(status).map((text) => make("p", { className: "bad" }, text)),
    make(
      "p",
      { className: overhead > (budget ?? 1) ? "warn" : "" },
      budget == null ? "The budget is not known yet" : `Overhead ${percent(overhead)}, of a ${percent(budget)} budget`,
    ),
    make("meter", { max: budget ?? 1, high: 0.9 * (budget ?? 1), value: overhead, ariaLabel: "Overhead" }),
    ...(status.advice ? [make("p", { className: "warn" }, status.advice)] : []),
    ...Object.entries(status.held_back).map(([user, seconds]) =>
      make("p", { className: "warn" }, `The next costly request of ${user} waits ${number(seconds, 2)} s or more`),
    ),
    tree(status),
    ...timings(status).map((text) => make("p", { className: "quiet" }, text)),
    ...slowParts(status).map((text) => make("p", { className: "warn" }, clip(`Slow: ${text}`, 300))),
  );
}

/** A row for each station, or for the gateway if there is none, with a square for each of its nodes. */
function tree({ stations, nodes, holding_up, dead_ranks, slow, delay_s }) {
  const toneFor = (name, state) => toneOf(state) || (Object.hasOwn(slow, name) ? "warn" : "");
  const dead = new Set(dead_ranks);
  const cells = Map.groupBy(nodes, (node) => node.station);
  const others = [...cells.keys()].filter((name) => !(name in stations)).map((name) => [name, name ? "ok" : "lost"]);
  const rows = [...Object.entries(stations), ...others].flatMap(([name, state]) => {
    const squares = (cells.get(name) ?? []).map((node) => {
      const tone = holding_up.includes(node.name) ? "bad" : toneFor(node.name, node.state);
      const lost = node.ranks.filter((rank) => dead.has(rank));
      const words = lost.length ? `${rankList(lost)} dead` : `${node.state}, ${rankList(node.ranks)}`;
      const times = node.work_s && !lost.length ? `, work ${ms(node.work_s)}, delay ${ms(node.link_s)}` : "";
      return make("span", { className: `node ${tone}`, title: `${node.name}: ${words}${times}` });
    });
    const title = name in delay_s ? `delay ${ms(delay_s[name])}` : "";
    return [make("dt", { className: toneFor(name, state), title }, name ?? "out of touch"), make("dd", {}, ...squares)];
  });
  return make("dl", { className: "cells" }, ...rows);
}

/** The worst figure of each kind. */
function timings({ nodes, delay_s, log_sync_s }) {
  return [
    ["Most work in a step", nodes.map((node) => [node.name, node.work_s])],
    ["Longest delay", [...nodes.map((node) => [node.name, node.link_s]), ...Object.entries(delay_s)]],
    ["Longest log sync", Object.entries(log_sync_s).map(([disk, seconds]) => [disk.split("/").pop(), seconds])],
  ].flatMap(([label, times]) => {
    const [name, seconds] = times.reduce((worst, it) => (it[1] > worst[1] ? it : worst), ["", 0]);
    return name ? [`${label}: ${ms(seconds)} (${clip(name, 40)})`] : [];
  });
}

function slowParts({ slow }) {
  const others = Object.keys(slow).slice(SLOW_SHOWN);
  return [...Object.values(slow).slice(0, SLOW_SHOWN), ...(others.length ? [others.join(", ")] : [])];
}

function deaths({ nodes, dead_ranks, first_dead }) {
  const node = nodes.find(({ ranks }) => ranks.includes(first_dead));
  const first = node && `Rank ${first_dead}, on ${node.name}, died${dead_ranks.length > 1 ? " first" : ""}.`;
  return [first, (!first || dead_ranks.length > 1) && `Dead: ${rankList(dead_ranks)}.`].filter(Boolean).join(" ");
}

/** The parts of the steering tree that don't answer, by their states. */
function unwell({ gateways, stations, nodes }) {
  const members = [...Object.entries({ ...gateways, ...stations }), ...nodes.map((node) => [node.name, node.state])];
  const groups = Map.groupBy(
    members.filter(([, state]) => state !== "ok"),
    ([, state]) => state,
  );
  return [...groups].map(([state, group]) => `${state}: ${group.map(([name]) => name).join(", ")}`);
}

function troubles(status) {
  const { holding_up, problems, dead_ranks, slow } = status;
  return [
    ...(holding_up.length && !dead_ranks.length ? [`Holding up the step: ${holding_up.join(", ")}`] : []),
    ...unwell(status),
    ...problems.filter((text) => !Object.values(slow).includes(text) && text !== catchingUp(status)),
  ].map((text) => clip(text, 300));
}
